# Three commands gave an old schedule as today's

**Found by** a tester of the signer's lease and the operators' commands. `key list` was found by reading.

**How it showed.** Through a cut-off validator, `schedule check` said that a change would be postponed, and named operators who were ready. Through a cut-off follower of an earlier release,
`schedule show` said that nothing was pending. `key list` gave keys' old states. None of them warned.

**Cause.** A node gives its schedule unconfirmed, so that operators have it in a halt. Only `show` asked whether the node was current, and by a field that earlier releases lack and that is set only seconds after a cut.

**Fix.** `check` gives no verdict until its node has confirmed its height and seen a further block. `show` and `key list` are needed in a halt, so they still answer. They warn unless a quorum has first confirmed the node's height or,
on an earlier release, the node has seen a further block.

**The other commands,** by reading. `approve`, `cancel`, `key register` and `key retire` already confirm what they rely on. `schedule wait` reports only endings, which are final. `join` and `key replace` only make a request, which the chain judges.

**Cost.** `check` waits for a block, and in a halt until its timeout. The other two wait for up to 3 s. Through an earlier release with slower blocks than that, they may warn with no need.

**Tests.** `no_command_gives_a_schedule_as_the_present_one_unless_its_node_shows_that`, `show_warns_of_a_node_that_sees_no_commits`.
