# Operators' commands reported failure though they had worked

**Found by** testers of leads and of operators' tools.

| Seen | Cause | Fix |
|---|---|---|
| A late `key register` whose answer was lost said `refused` | Its second attempt was dropped because the first had worked | After any failure it looks whether the key is registered |
| A message was called `forged` | The validator's own rotation activated on its way | It is signed again if the active keys have changed |
| After `key encrypt`, a running signer erased or wrote a key, and then failed | It read its keys only after the change | It reads them first, and says to restart it |
| `key rotate --wait` said `missing_key` in a home that stands by | It waited for that node to vote | A standby is done once the key is active, since its signer has just signed with it |

**Tests.** In `cli/verdicts.rs`, one for each row.
