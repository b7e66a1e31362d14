# Two wrong answers after a freeze

**Found by** testers who froze and killed nodes and gateways under load. Each saw the fault once.

## A new dated payment got `pruned`

Two seconds after all nodes had restarted, a gateway answered 13 new payments with "this node does not hold the body of block 1".

**Cause.** A node searches the chain before it says `expired`, in case the ledger has forgotten an outcome. For a dated payment that search starts at genesis, so a node that prunes could never finish it, and said `pruned`.
The client signs again after `expired`, but not after that. Any dated order that had expired got this answer. We infer that the gateway had been frozen for a window, and signed at the last height that it knew.

**Wrong guess.** We suspected the client's `first_height_for`. But a statement's error has other words.

**Fix.** The floor covers every payment that the ledger has released. So above the floor the ledger's verdict is complete, and the node does not search.

**Test.** The end of `a_dated_repeat_below_the_floor_gets_its_receipt_until_that_is_pruned`.

## A stream of commits broke

Its node had been frozen several times. No log of that run was kept, so we do not know which of these four causes it met. All were found by reading.

| Cause | Fix |
|---|---|
| The idle timeout counted the time for which the server itself was frozen | Its second half is counted in steps |
| A stream that waited for skipped blocks polled four times a second, and only a wait of 30 s counted as progress. So it was idle after 60 s | The end of each wait counts |
| The 30 s of patience for skipped blocks also counted frozen time | It counts polls |
| A stream ended if the archive was busy for a moment | It waits, with the same patience |

**Tests.** `the_time_for_which_the_server_was_frozen_is_no_idleness` and `many_short_waits_for_the_server_are_no_idleness` failed before. The last two causes have no test.
