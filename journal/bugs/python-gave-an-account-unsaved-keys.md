# Python gave an account keys that were in no file

**Found by** a tester of clients.

**How it showed.** `open` with a `deepcopy` of generated keys settled, and no key file was written. So did a `rekey` to a signer that joined an old key with a generated one. The money went with the process.

**Cause.** The table of unsaved keys held them weakly, by the very objects that `generate` had made. Once those were collected, equal keys counted as saved.

**Fix.** The table holds each key by value, until it is saved or read from a file. A pickled public key carries the mark into another process, which then refuses it.

**Test.** `test_generated_keys_count_as_unsaved_in_any_copy`.

**Cost.** A key that is generated and never saved stays in memory.
