# A joint account got its holders' replaced keys

**Found by** a tester who tried what has gone wrong in similar systems.

**How it showed.** Two wallets were rekeyed, and then named as holders. Copies of them from before the rekey emptied the joint account.

**Cause.** `account.json` holds a wallet's first keys for good, since its id comes from them, and every command that gives keys power read only that file.

**Fix.** There are two checks, in both clients. A wallet whose `keys/` has later keys is refused as a holder, for an opening, for `--new-keys` and in a genesis.
And before a joint account is opened, or any keys are drafted or requested for an account, the chain is asked whether a holder's own account has other keys by now.
That one also covers copies of the public file. A token's keys have no files, so a rekey also leaves the file `rekeyed` in the wallet.

Noting the present keys in `account.json` was the tester's idea. It would miss copies, and wallets that earlier releases have rekeyed, and a rekey would have to
rewrite the file that names the account.

**Tests.** `no_account_is_given_the_keys_that_a_holder_has_replaced`, in Rust and in Python, and `test_holders_who_share_a_token_each_sign_with_their_own_keys`.

**Cost.** A holder who has rekeyed needs a new wallet. A rekey does not change the
joint accounts that the wallet already holds, and now says so.

**Left, with no fix.** A copy of the public file is used on *another* network. Its bytes and that network are the same whether or not the wallet has been rekeyed, so no check can tell.
Asking for a holder's signature would not help, since a thief has the old keys too. `known_limit_a_copy_from_before_a_rekey_on_another_network_gets_no_account` shows it.
