# Times in another zone were a day off

**Found by** a tester of outside tools.

**How it showed.** With the bank 13 hours from its gateway, a `FrTm` that lay ahead was paid, and a `RjctTm` that lay ahead got a final `TM01`.

**Cause.** A time with no date was joined to the machine's date, and a date's offset was dropped.

**Fix.** A time with no date is of today in its own offset. A date begins in its own offset, which its times take if they have none.

**Still open.** A date or time with no offset at all counts in the gateway's zone, so two copies in different zones can differ. Taking UTC would reject a morning's payments in Asia for good after the upgrade,
and the offset of `CreDtTm` is often `Z` whatever the bank's zone is.

**Tests.** `a_time_with_no_date_is_of_today_in_its_own_offset` and `a_date_begins_in_its_own_offset_which_its_times_take`.
