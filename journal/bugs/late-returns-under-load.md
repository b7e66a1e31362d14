# Restarted validators vote late under heavy load, and one once had no state

**Found by** [the national run](../national-run.md#the-fourth-run), a run of 499 machines, and [a test that failed once](load-waited-for-a-dropped-snapshot.md). All three are open.
These traces looked for a fault, as opposed to a lack of speed. They used a release build on one machine.

| Run | What it showed |
|---|---|
| `bench rejoin --rate 27000 --down-seconds 60 --workers 2`, with and without `--wipe` | The node had a peer's snapshot after 0.6 and 0.4 s, reached the tip 1.5 and 1.3 s later, and voted after 2.5 and 2.2 s |
| The threads of those runs, twice a second | The executor ran for 30 to 90% of the time, and each worker for up to 36%. No half second was idle |
| `bench migration --validators 100 --seconds 120 --rate 1500` on six cores | All 180,000 payments settled. The longest gap was 7.9 s, and the first wave voted again after 15 s |
| 48 runs of `bench rejoin` with epochs of one second, three at a time on one core, about half of them with `--wipe` | Every node had a state within 7.4 s, and voted within 17 s |

[A pipeline](../catching-up.md) has since brought a wave's median at 65,000 payments a second to 7 s. Those that are still late are [on hosts that withhold their cores](../returning.md#what-is-left).
The simulator's seven validators vote again within 5.2 s at 65,000 payments a second. On hosts that leave them a fifth of a core, they need up to 18 s at 6,000 a second, and an expected failure holds that.

The simulator's 499 validators have a p99 of 2.3 s after a power cut, where the target is 1.6 s, but that run takes 400 s of processor time. The expected failure uses 300 on slower hosts, with 3.0 s. Neither shows the stalls of 12 s, nor a validator that never votes again.

The node with no state did not come again, and a reading of the load, the snapshot's fetch and their waits found no further way to it. So no test can show it.
