# Six faults in the gateway's answers and monitoring

**Found by** the testers of the gateway and of outside formats.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After SIGTERM, an atomic bulk settled and its caller got no answer | The stop waited only for the teller's queue | It waits for each open request that may sign, for up to 50 s | `a_stop_waits_for_an_atomic_bulk_that_it_has_sent` |
| A 409 showed an accepted hold as `held` | Only a repeat looked for the hold's end | A conflict does too | `a_hold_ends_once_and_only_that_end_is_ever_answered_with_200` |
| `/readyz` showed a joint account's holders with no token | It passed on the whole error | It gives only the code | The test of a gateway that lacks new keys |
| A list with no outcome raised no alert | The route returned before it counted | Lists and settlements share one counted call | `a_list_with_no_outcome_counts_as_unknown` |
| Validators refused `/openapi.json` | Two operations had the id `hold` | That of terms is `hold_for_terms` | `no_two_operations_of_its_description_share_an_id` |
| With slow keys, a message with thousands of rejections got 504 for ever | All its cancellations were signed at once, and dropped at the time limit | They leave in waves that grow while they are quick, and a resend skips those in the log | `a_resend_signs_no_cancellation_again` |

**Cost.** A message with 10,000 rejections takes six blocks in place of one.
