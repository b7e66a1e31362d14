# Python's statement of a day covered the wrong hours with a zone of `pytz`

**Found by** a tester of clients.

**How it showed.** A payment at 23:59 local time was listed under the next day, with no error.

**Cause.** Such a zone has the offset of its first era, the local mean time, unless its own `localize` attaches it.

**Fix.** Midnight is found by `localize` where a zone has one. A skipped or repeated midnight is read as `zoneinfo` reads it.

**Test.** `test_a_day_starts_at_the_same_time_in_a_zone_of_either_library` compares every day of a year in three zones.
