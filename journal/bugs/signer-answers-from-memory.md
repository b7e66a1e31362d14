# A signer told its operator of keys in its memory, not of its files

**Found by** a tester of operators' tools.

**How it showed.** After a signer's key file was deleted, `key list` showed it, and `key import` reported success and wrote nothing. A file that was put back was never read, so a halt went on. And `key retire` called a linked file erased with no warning.

**Cause.** The signer read its files at its start and when it changed them. The check for links ran on the operator's machine.

**Fix.** An operator's list comes from the files, and a key that turns up there signs at once. The store that erases a key says whether a copy remains.

**What failed.** Signing went by that list too, so an operator could not approve while the files were away. It uses all keys that still sign.

**Test.** `the_operator_is_shown_the_key_files_as_they_are_and_one_that_is_put_back_signs`.

**A tester of this fix** found that it made an older bug easier to meet. With the file gone, `key register` made a new key, and any change of keys had the signer forget those in its memory, which lost the active one.
A signer now forgets only the key that it erases. The same test shows that.

The manual then offered `key rotate` as a way out, which nobody had tried. A further tester saw it report success and never take effect, since the node reports ready only with keys that last. It is refused, as it is with key files
(`a_signer_that_has_lost_a_key_file_signs_on_but_postpones_a_change_until_it_is_back`).
