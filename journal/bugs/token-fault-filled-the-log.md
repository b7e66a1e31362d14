# A failing token filled its signer's log

**How it showed.** While its token failed, a signer wrote 5 to 10 lines a second, all with one cause.

**Cause.** The node claims its lease several times a second, and the signer logged each refusal. Each try of the key also announced a new session.

**Fix.** The signer logs each cause once for each key, and then the end of the fault. It names a new session only if that has signed. The metric still counts every refusal.

**Test.** `a_signer_logs_its_tokens_fault_once_however_often_its_node_asks` allows four lines for 60 refusals. There were about 70.
