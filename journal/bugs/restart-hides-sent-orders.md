# A restart hid an account's orders

A tester of disks found it. After a change of committee and a restart, `/sent` named a late `activation` and listed no earlier order, so a restored wallet stopped with `pruned`.

The route took the first committee of version 4 from the ledger's schedule, which after a start reaches back only to the state's own committee.

It now searches the stored committees. A node that has skipped the committee before the activation answers 410 until it has checked its past, unless genesis has version 4.

Test: `orders_from_before_a_change_of_committee_are_listed_after_a_restart`. Cost: a few reads of committees for each page, on a network that began before version 4.
