# Python printed a node's control codes, and one rejection was false in an `if`

**Found by** a tester of the Python client.

**How it showed.** A node's escape sequences reached standard error through `follow`'s warnings and the text of errors. And `if receipt.reason:` took `INSUFFICIENT_FUNDS` for a settled payment.

**Cause.** A node's refusal was only cut to length. `Reason` is an integer, and that reason is 0.

**Fix.** Whatever is not printable in a refusal is replaced where it is read. Every `Reason` is true.

**Tests.** `test_a_nodes_control_codes_reach_no_message` and `test_a_rejection_is_a_receipt_with_its_reason`.
