# One bit in an old handover stopped a node at every start

**Found by** a tester who followed up leads from reading the store.

**How it showed.** After a bit flipped in the head of the oldest handover, the node called its newest one damaged or gone, and exited beside three healthy peers.

**Cause.** All handovers are in one file, which ends at the first damaged head, and at any damaged payload near its end. The later ones were intact, but nothing could find them.

**Fix.** If the file ends before the last handover that was synced, the store searches the rest, as `restore` does. A search can find a stranger's bytes, so it takes only what `committees.cache` knows by its committee and its checksum.
It keeps a copy of the tail, and writes those handovers again. One that the damage has hit gets an empty frame, so that it reads as damaged and peers are asked for it.

**Dropped.** Working the head out from its payload mends one bit, but not a sector. Verifying the finds by their seals stops at the first handover that is destroyed.

**Test.** `damage_to_any_byte_but_the_newest_handovers_own_stops_no_start`.

**Cost.** That one start reads the whole file into memory. A node still stops, and names the file, if the newest handover itself is hit or the cache is lost too.
