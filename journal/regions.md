# Regions on one machine

**Problem.** On loopback a round trip is free and a link has no rate, so the wait says little about four regions. A
frozen process is no power loss either: its kernel goes on acknowledging. The kernel at hand has no `netem`, so delay
needs a relay in user space, and that must fit beside 150 validators on 32 cores.

**Options.** The first was a throwaway in C, never committed: two blocking threads a machine, a wake-up for each packet,
and the kernel's token bucket on the outward side only. The second is the lab's relay: a thread visits twelve machines
every half millisecond, passes runs of segments whole and without checksums, and books both directions of each link by
arithmetic. Each row is one run of 150 validators for 40 s at 3,000 transfers/s with no waves, beside other work.

| Relay | Largest packet | Its cores | Blocks a second | p99 wait |
|---|---|---|---|---|
| A wake-up a packet | 60,000 | 4.9 | 1.26 | 21.9 s |
| By the clock, same validators and seed | 60,000 | 3.4 | 1.90 | 2.0 s |
| By the clock, a later build, a client in each region | 1,500 | 4.0 | 1.92 | 1.7 s |

The first run fell behind and resent much. Other work may have added to that, so the rows rank the relays but do not
measure the gap.

**Choice.** By the clock, with packets of 1,500 bytes. Real packets cost little more, and large ones widen TCP's first
window, which flatters every reconnection. The price is 1.5 ms on each round trip. One connection measured 94.0 Mbit/s on
a link of 100 and 940.6 on one of 1,000, as headers predict. Across regions it reached only 281 of the 1,000.

**No bridge within a region.** In a profile half of the relay's time was the write into the device, most of it the
receiver's TCP, which any link pays. A bridge would take only a quarter of the packets, and those would need a second
kind of rate limit. It was not built.

**Nameless namespaces** need no cleaning up, and a fresh one after a power loss has forgotten every connection. With the
old one, the dead node's kernel would send its farewells as soon as the link returned.

**Disk: a wrong guess.** Pruning was expected to make any ten-minute run fit. By default it drops nothing, since a node
keeps the bodies of the transfer window, which is those ten minutes. So `--prune` shortens the window too. Then snapshots
rule. These are one node's peaks with 4 to 8 validators; 150 add certificates and seals, estimated at 35 MiB.

| Accounts | Run | Bodies and indexes | Snapshots | All |
|---|---|---|---|---|
| 10,000 | 340 s | 104 MiB | 11 MiB | 124 MiB |
| 100,000 | 340 s | 105 MiB | 59 MiB | 172 MiB |
| 100,000 | 600 s, waves, starved of processors | 139 MiB | 59 MiB | 209 MiB |
| 1,000,000 | 600 s | 126 MiB | 472 MiB | 605 MiB |

The snapshot figures include the genesis accounts, which the nodes share by hard links. Finished files are the same on
every node and could be linked too, but all nodes write their drafts at once: 19 GB with a million accounts.
