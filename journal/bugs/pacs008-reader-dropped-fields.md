# The reader of a pacs.008 dropped what it did not know

**Found by** the testers of the gateway and of outside formats.

**How it showed.** A transfer for an Australian bank went to a British one with the same six digits. A transfer was paid two days after its `RjctTm`. A pacs.002 that only quoted a transfer paid it. A cover payment was paid too.

**Cause.** The scanner kept 20 paths, below a body at any depth, and skipped the rest.

**Fix.** `elements.rs` sorts every element into used and harmless. Any other is an objection, as is a sign of another message outside the body. The ends of a transfer's time give `TM01`.
An objection is no error of parsing, since release 0.4.0 may have paid that very message. So the gateway asks the log, reports the statuses if all transactions have one, and otherwise answers 400. It sends nothing either way.

The directory has a new column for a member id's clearing system. For rows without one:

| Option | Verdict |
|---|---|
| Match any system | This was the bug |
| Match no message that names a system | It rejects every Fedwire message under the manual's own directory |
| Match the systems of the countries that use the currency | Irish and British sort codes collide under the euro |
| Go by the country of the account's BICs, and by the currency only if it has none | Chosen |

**Cost.** A message with an element of a future version is refused until that element is listed. A proprietary or foreign clearing system needs the new column. The chain does not know `RjctTm`, so an order that was signed in time can settle late.

**Also fixed.** `24:00:00` and ten decimals of a second were called future times. A total in another currency gave `AM03` to transactions in the right one. UTF-16 needed a byte order mark. The manual promised version 1, which has another structure and was never read.

**Tests.** All of `fields.rs` in `keyturn-iso20022`, `a_member_id_is_paid_or_rejected_only_where_its_clearing_system_is_known`, and `a_refused_message_sends_nothing_and_one_that_was_paid_keeps_its_statuses`.
