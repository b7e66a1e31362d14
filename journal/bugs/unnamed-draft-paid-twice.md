# A draft with no reference paid again when its job was repeated

**Found by** a tester of clients, who ran `transfer --draft`, `payment sign` and `payment submit` twice. That is the only way in which a joint or offline account can transfer.

**Cause.** [The derived reference](unnamed-transfer-paid-twice.md) was only in the path that sends at once. Both commands that draft one payment still drew a random one.

**Fix.** They share one function, which derives the same reference as `transfer`, and fails with `duplicate` if that has paid. `payment draft` has `--again` too.

That alone would bring back [an older bug](drafts-share-a-fresh-reference.md): two instalments that are drafted before either is paid are one payment, and both submissions would succeed.
So `payment submit` recognises a derived reference, and fails with `duplicate` if another order than the draft's own has used it. The draft carries no mark, since signers of 0.4.0 refuse unknown fields.
Two drafts of one block would be the very same order, so each gives up a random part of the last sixteenth of its life. With the defaults, two such drafts are equal once in 10,800.

**Cost.** Before protocol version 5, the signer of such a draft must name nodes. An account whose earlier orders are gone needs `--again`. Python's `draft_move` is a call for a new payment, and stays as it is.

Release 0.5.0 [demands a reference](unnamed-transfer-paid-twice.md#what-replaced-it), and all of this is deleted.
