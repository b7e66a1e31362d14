# A sound quorum stayed apart, since a node knew one address for each validator

**Found by** a tester of links, and one who followed up leads.

| How it showed | Cause | Fix |
|---|---|---|
| A machine that a validator had left ran for five seconds. A later power cut never ended | Its announcement replaced the right address, also on disk | A node dials the last three addresses, and stores the one whose process says that it votes |
| Two validators that had moved never dialled each other | Each had a link to the other's left machine, and so missed nobody | A process that has stopped or is held back does not count as a link to its validator. The node then asks for all of that validator's addresses |
| Validators behind one public address stayed apart | A caller's source address and inner port passed for its neighbour's announced address | A caller covers no address that another validator announced. A missing validator's addresses are looked at in turn, as listed ones are |
| Two validators on one machine announced 127.0.0.1 to all | The first link's local address was kept for good | A loopback guess lasts only until there is another link, and no node takes one from another machine |

| Option | Why not |
|---|---|
| Only a process that votes announces | In a halt nobody votes, and that is when validators must find each other |
| Store several addresses | Earlier releases could not read the file. The others come back with the next link |

**What is left.** Standbys that take over together still learn no address of each other, and a signer forgets addresses when it restarts. Nodes of earlier releases still keep one address.

**Tests.** The last four of `crates/mesh/src/tests/addresses.rs`, which failed before.
