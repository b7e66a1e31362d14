# The Python client signed references that it had not looked for everywhere

**Found by** testers of the Python client and of wallets. Three of the ways were known issues.

**How it showed.** A payment was made twice in each of these ways.
- A restored wallet had a record that release 0.2, or a skip under version 3, had begun at a `since`. One replayed answer could cause that skip under version 4.
- After `Client.forget`.
- A holder signed, offline, a draft with a paid row. It knew only its own signatures, and the drafter chose the height that those were recorded at.
- A program signed an `Order` again after the window, and gave it to `Client.submit`.

**Cause.** The chain forgets references, so all rests on the client's search. A caller, a record and a drafter could each shorten it.

**Fix.** `Search.sort` always starts at height 0, and its result, `Unpaid`, is what `pay`, `sign_draft` and `submit` need. `forget` is gone, and `since` and `again` have no effect.
A long draft carries the orders that lead to its `after`, so an offline holder checks it alone. Without them only a sole owner signs, and only what its wallet has never signed. Whoever submits searches again.

A wallet whose orders are gone moves its money under a `NewReference`. That object holds the state after which it was drawn, so a repeat searches from there and is safe. A plain `None` for
"draw one" was rejected: a reference that a program has lost by mistake would be paid on every retry.

The first version let a wallet sign a short draft again if its record had the same height, since two short orders of one life hold the reference against each other. A tester dated a short draft to match the
height that a long one was recorded at, and was paid twice. The record does not say which kind it was, so the exception is gone.

**Tests.** `clients/python/tests/test_old_history.py`. Those of drafts went when the client stopped signing before protocol version 6.

**Cost.** Before version 4, a wallet whose statement is pruned stops, whatever `since` says. `submit` needs the sender's orders too. On pruning nodes a joint account's holders must sign through a client.

**Left.** `Order.sign` is a primitive that asks nobody. Bytes that are posted without this client are stopped by the chain for one window only.
