# `audit` and `export` failed in a halt if the node had an `admin` address

**Found by** a tester of the operator's tools. Both timed out with `catching_up` on a node that was started in a halt.

**Cause.** They learnt of the halt from `/v1/network`, which is then served only to operators.

**Fix.** `/v1/status` has `halted`. Of a node of an earlier release they still ask `/v1/network`.

**Test.** `a_node_with_an_admin_address_that_starts_in_a_halt_is_audited_and_exported`.
