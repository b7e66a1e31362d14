# A signed order was sent though its reference had paid with another time

**Found by** a developer who read [the fix of dated retries](dated-retry-paid-twice.md). `Client::pay_signed` had no such check. A file of payments was checked before that call, but a drafted hold was not, so `payment submit` reserved the money of a paid reference.

**Fix.** `pay_signed` runs the check, and sends no bulk that has a refused member.

`Client::submit` stays a bare send, like the node's own route. Its documented use takes the height to sign at from `Light::earlier_attempts`, which has the check.

**Tests.** `no_drafted_hold_is_submitted_once_its_reference_has_paid_with_another_time`, `no_signed_order_is_sent_once_its_reference_has_paid_with_another_time`.
