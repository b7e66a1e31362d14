# One node's failure outranked the others' answers

**Found by** a tester of wallets, in four ways.

- The one node with the history was busy, slow or restarting, and the others' `pruned` was final at once. Both clients had that.
- One node answered `{}`. That outranked three nodes' `not_found`, which is the usual answer for a new holder, so the command line could replace no holder.
- One of two nodes was down. Python wanted more than half of all nodes to say `not_found`, and so timed out.
- One node refused a password, and `account follow` ended in the others' outage. [That has its own page](a-refusal-hid-an-outage.md).

**Cause.** Rust kept the gravest of several errors, and Python counted silent nodes as votes against.

**Fix.** Both take the refusal that most nodes give, and in a tie "pruned" or "not found". They wait 10 s for a node that is down before they believe `pruned`. Python waits for a slow one until its timeout, and for `not_found` leaves out nodes that have stayed silent.

**Tests.** `a_node_that_has_pruned_does_not_speak_for_one_that_is_busy`, `test_nodes_that_have_pruned_do_not_outvote_one_that_has_the_history`, and `test_one_liar.py`. That has a proxy hold back, replay, shorten and alter each kind of answer in turn, against each command and call of those who pay.

**Cost.** Beside a dead node, `pruned` takes 10 s or more. That an account does not exist has no proof, so it stays the word of the nodes that answer. [One node's word is not enough](one-nodes-word-decided.md) beside two that cannot answer.
