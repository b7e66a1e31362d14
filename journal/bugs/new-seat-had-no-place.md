# Followers kept a needed replacement out

**Found by** a tester of new seats. One of three validators had 16 followers from the new node's address, and the replacement was postponed at every cut-off.

**Cause.** A regression: a needed new seat had been made to wait for links to a quorum, and had to get them as an ordinary guest.

**Fix.** A node with no other keys proves those of the pending proposal in its hello. While that proposal is pending, they earn it a place of its own, bounded like a validator's. It stays a guest in all else.

**A tester of the core** then found that a node with an empty disk knows no proposal, and so proved nothing and never got its first link. It now proves all the keys that it holds, which in a new home are its seat's.
If it holds others too, it is still an ordinary guest until it has the chain.

**Cost.** One signature and one verification for each of its links.

**Open.** A node with an empty disk and other keys gets no such place, and a validator that takes no calls does not dial a replacement. The member must then list the new node in `peers`, as the new node's log now says.

**Tests.** `only_the_keys_of_a_new_seat_earn_a_place_of_its_own`, `known_limit_a_new_seat_with_an_empty_disk_and_other_keys_has_a_place`.
