# Fixes of `restore`, audits and bad sectors that are written but not in

**Found by** testers of history, disks, verdicts and operators' tools. The README lists each bug as open.

Commit d175fbc5 has fixes for most of them, with tests and journal entries, and the next commit takes it back. None of its tests was seen to fail without its fix, and it had met neither the archive's simulation,
the seeds nor a tester. It also has expected failures for a rotten handover and for an export from a lying node.

One fix was dropped even from that commit: letting `restore` take bodies that lack only their signatures. The archive's simulation demands the old rule, so one of the two is wrong.
