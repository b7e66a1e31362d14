# An output replaced a genesis and a key

**Found by** a tester of promises that no test checked. `account statement --csv` replaced a genesis with a byte order mark, and a private key in DER.

**Cause.** The guard wanted `{` as the first byte, and knew only PEM.

**Fix.** It skips a mark and white space, as the reader does, and refuses any file that is one ASN.1 sequence.

**Test.** `no_output_replaces_a_genesis_or_a_key_however_it_was_saved`.
