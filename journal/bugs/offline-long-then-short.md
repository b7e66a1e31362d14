# An offline owner signed a long draft, and then a short one of the same reference

A tester of [the new checks](../one-search-before-signing.md) found it, and had an invoice paid twice. The wallet noted an unchecked long draft at its last valid height. The check let a short draft pass if its life
began at the noted height, so that one draft could be signed twice. The record does not say which kind it holds, so a short draft that began where the long one ended passed too.

The exception is deleted: with no node and no history, a reference in the wallet's record is refused.

Test: `a_short_draft_that_starts_where_a_signed_long_one_ends_is_not_signed`.

Cost: an offline owner who loses the signed file cannot sign the same short draft again.
