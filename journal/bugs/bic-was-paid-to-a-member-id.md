# A removed BIC was paid to a member id with the same letters

**Found by** a tester of credit transfers.

**How it showed.** With `SGIBG:BRCHSGSG` listed for another bank, a transfer to the removed BIC `BRCHSGSG` was paid to that bank. While both were listed, every transfer to the BIC got `CNOR`.

**Cause.** The directory keeps both kinds of id in one map, and took the rows of every clearing system for a BIC.

**Fix.** In a register, a BIC has only the row with no clearing system. A directory file is read as before, since its rows may give a BIC a system. It costs nothing.

**Test.** `a_bic_is_never_paid_to_a_member_id_with_the_same_letters`.
