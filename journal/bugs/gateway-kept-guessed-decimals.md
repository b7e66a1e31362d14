# A gateway paid one cent for 1.00

**Found by** a tester who followed up leads from reading the code, and by the tester who checked a record of clients' requests.

**How it showed.** A gateway ran with `--currency EUR` for the first asset. The validators then gave that asset four decimals, and the gateway went on paying with two. One that started in the last block of a committee did the same for any asset, since the client then listed no assets.

**Cause.** The gateway read the asset once, at its start, and kept ISO 4217's decimals if it found none.

**Fix.** An asset's code and decimals never change once it has them, so the gateway keeps those. Until then, each message and each camt.053 waits for a proof of the assets whose read began after the request came. A code other than `--currency` gives 501.
Polling was the other option, but it leaves some seconds of wrong amounts. The client's empty list has a fix of its own.

**Cost.** Two more round trips for a message while the asset has no code. An order that is signed just before the asset gets its decimals can settle just after.

**Test.** `a_running_gateway_takes_up_the_code_and_decimals_that_its_asset_gets`.
