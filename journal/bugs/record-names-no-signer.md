# A record that named no signer vouched beside a rebuilt one

**Found by** a tester of the signer's fixes, twice.

**How it showed.** A signer was lost after its node, or a standby, had settled a payment. It was rebuilt from the key files, and a home that had not cast those votes was started beside it. That node resumed the stall by itself, and the chain forked.
Its record was either from 194854a, or had been written by `genesis descriptor` through the first signer.

**Cause.** A record stands in for a new guard if no other signer has served it, and a label with no signer's name was read as "kept beside key files". In both cases it meant "unknown".

**Fix.** A record gets the signer's name when that signer gets its keys: from the command that makes them, and from `key import`. One with no label is lost beside any signer, which an intact guard undoes at once.

**Weighed and left.** A record need not stand in at all. But then a validator that every quorum needs would take `resume` to move its keys, and so would a power cut just after many had moved.
What is left is a home with key files that no command has told of the signer. It is like any home whose keys have signed elsewhere.

**Tests.** `the_record_of_an_earlier_release_is_lost_beside_a_signer_since_another_may_have_served_it`, `a_record_vouches_only_beside_the_signer_that_made_or_first_got_its_keys`.

**Cost.** A node that is upgraded and moved to a signer in one step is held back in a stall, until the signer has signed at three heights.
