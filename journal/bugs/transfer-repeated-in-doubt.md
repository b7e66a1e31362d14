# A `transfer` with no reference paid again after a crash

It was a known issue, and a tester of wallets showed it. Each such run draws a new reference. A run that was killed, or whose advice a script ignored, was repeated and paid twice.

**Cause.** Nothing remembered the first run.

**Fix.** The wallet notes the receiver, amount and reference before it signs, and removes the note once the outcome is known. While a note's run is gone, the same payment with no reference is refused as `undecided`,
with the reference that finishes it. A run that follows a reported one is another payment, as the manual has always said, and so are runs side by side. Python's calls all take a reference.

Requiring a reference would break every script that means each run as a new payment. Finishing the earlier payment unasked would drop a payment that is meant as a second one.

**Test.** `a_transfer_with_no_reference_is_not_repeated_while_its_outcome_is_unreported`.

**Cost.** One more sync. A script that ignores a failure and pays the same again now stops. Only the wallet that ran has the note, and a read-only one or a test account has none.
