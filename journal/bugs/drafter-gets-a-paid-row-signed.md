# A drafter got a paid row signed

Part of it was a known issue. Testers of wallets showed four ways:

- The drafter raised the unsigned `unpaid_through`. The holder's wallet recorded that height, and never found the reference again.
- A sole owner's draft was never checked, even with nodes named.
- An offline holder who had not signed the first payment signed the second.
- An offline holder signed a draft whose `after` was the hash that his own later draft of the same invoice would leave.

In each, the signer took the drafter's word. Now every draft is checked by the nodes if any are named, and otherwise [by the history that it carries](../one-search-before-signing.md).
`--again` does nothing. The wallet records only heights that the signature covers.

Trying to break that design gave two more. An offline owner cannot tell that a short draft is dated ahead, so it could wake after the payment was made another way: a wallet
now signs no reference again before the chain has reached its earlier signature. And `payment submit` sent a bulk with a paid row if another row was open: it no longer does.

Tests: those of `wallets/signing.rs`.

Cost: where nodes have pruned, nobody can sign offline.
