# An interrupted `key retire` left the private key in its token, unseen

**Found by** a tester who followed up a reading of the code.

**How it showed.** The signer was killed between the deletions of a key's two objects. No command named the key again, and the token's own tool still had its
private half.

**Cause.** The objects went in the token's order, and a private object with no public one is not listed, since nothing says which key it is.

**Fix.** The private object goes first. What an interruption leaves is then a public object, which only uses up its number. A signer warns of a lone private
object that an earlier release left. It does not erase it, because it cannot prove that the chain is done with a key that it cannot identify.

**Test.** `an_erasure_that_is_cut_short_leaves_no_private_key_in_the_token`, with a token that lists the public half first and fails the second deletion.
