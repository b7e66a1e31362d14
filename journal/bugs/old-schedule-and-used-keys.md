# Three wrong answers about the schedule

**Found by** a tester of new seats.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `schedule show` through a cut-off node said that nothing was pending, with no warning | It warned only of a node that had started in a halt | It reads the node's status too | `show_warns_of_a_node_that_sees_no_commits` |
| With keys A, B and A approved for one seat, the third got a height and was then refused | The forecast did not note keys as used | It does at each lock-in | `keys_that_an_earlier_replacement_uses_up_get_no_height` |
| Through a follower of 0.2 that had just been cut off, `approve` said that an undone approval stood | That release still gives its supply, which was taken as a sign of being current | The node must also show a further block | `a_cut_off_node_that_still_gives_its_supply_does_not_make_a_step_needless` |

**Cost.** A repeated step waits for one block.
