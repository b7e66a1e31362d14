# Certificates from an unfinished upload stayed in place of the true ones

**Found by** a tester who reran the cases of earlier fixes.

**How it showed.** A lone validator with `keep_certificates` lost its disk between an epoch's certificates and its headers, and was restored and resumed. It replaced that epoch's bodies but not its certificates, and showed no trouble.
An audit at depth `certificates` said `bad`.

**Cause.** The uploader checked archived certificates only by their checksums.

**Fix.** Each must also commit the node's own block of that height, or it is replaced as a wrong body is. The uploader still verifies no signature of theirs, which is an audit's work.

**Cost.** Each reading of an epoch hashes its headers and decodes its certificates, on nodes that keep those.

**Test.** `the_certificates_of_an_unfinished_upload_give_way_to_the_true_ones`.
