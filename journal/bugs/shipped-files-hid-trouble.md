# Shipped files hid a crash loop, ended a stream, and stranded nodes of 0.3

**Found by** testers of outside programs, of upgrades and of the page.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A crash loop raised no alert | Each start reset every rule's time | `KeyturnCrashLoop` counts starts and lost scrapes | `deploy/alerts.test.yml` |
| A leaving validator was paged for a key | Not being in the next committee passed for lacking one | Only its members count | `a_validator_that_is_about_to_leave_lacks_no_key` |
| The proxy ended `/v1/commits` in a halt | Its default timeout | That route waits for days | None |
| A node of 0.3 did not start after the changelog's early steps | They gave it a setting and a snapshot that it cannot read | Both now come with its upgrade | `cli/archives/upgrading.rs` |
| The page gave good news of a change that failed, and wrong figures | It ignored the candidate's obstacle and an asset's decimals | It reads both | `api/page_of_proposals.rs` |
