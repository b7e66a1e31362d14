# A joint account got its holders' replaced keys

**Found by** a tester who tried what has gone wrong in similar systems.

**How it showed.** Two wallets were rekeyed, and then named as holders. Copies of them from before the rekey emptied the joint account.

**Cause.** `account.json` holds a wallet's first keys for good, since its id comes from them, and every command that gives keys power read only that file.

**Fix.** There are two checks, in both clients. A wallet whose `keys/` has later keys is refused as a holder, for an opening, for `--new-keys` and in a genesis.
And before a joint account is opened, or any keys are drafted or requested for an account, the chain is asked whether a holder's own account has other keys by now.
That one also covers tokens, and copies of the public file.

Noting the present keys in `account.json` was the tester's idea. It would miss copies, and wallets that earlier releases have rekeyed, and a rekey would have to
rewrite the file that names the account.

**Tests.** `no_account_is_given_the_keys_that_a_holder_has_replaced`, in Rust and in Python.

**Cost.** A holder who has rekeyed needs a new wallet. A copy of the public file that is used on *another* network shows nothing. A rekey does not change the
joint accounts that the wallet already holds, and now says so.
