# An output lost its access control list

**Found by** a tester of wallets.

**How it showed.** A results file that one auditor could read, and its group could not, was the other way round after `pay --results`.

**Cause.** The code asked for the length of the list of attributes with an empty buffer. rustix gives the bytes written there, so 0. The new file then got the
list's mask as its group's bits.

**Fix.** The new file gets exactly the old one's extended attributes before it takes its place, so it also loses a list that its directory gave it. Mending only
the call would have made every such file be rewritten in place, where a crash empties it.

**Test.** `an_output_keeps_its_access_control_list`.
