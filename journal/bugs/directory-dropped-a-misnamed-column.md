# A misnamed column in the directory paid another bank

**Found by** a tester of clients. The directory had its clearing systems in a column `ClrSysId`. A transfer for the member 12000 of the Italian system was paid to the Austrian bank with that id, and got `ACSC`.

**Cause.** The directory's reader passed over columns that it did not know, unlike those of payments and terms.

**Fix.** It shares the check of terms, `Row::require_only`, and the gateway does not start. `name` and `comment` stay allowed, since a list of banks is hard to keep without them.

**Cost.** A directory with other columns must be edited before the upgrade.

**Test.** `a_directory_with_a_column_that_is_not_known_is_refused`.
