# Judging a run on many machines

**Problem.** 150 machines of four cores cost 11 core-hours a minute, and they stood idle while one client judged. That took 80 s after the main job, and over 100 s after 90 s of national load, where it was stopped.
An audit of 6 GB from a far witness had taken five minutes, and two audits failed because the one witness lacked signatures. A whole run in bulks has 38 million rows.

| Where the time went | Why | Now |
|---|---|---|
| The chain travelled twice, from one node, one request at a time | The audit read it, and then the comparison with the rows did | Once. Each block comes from another validator, with eight under way, and is entered in the books as it passes |
| The audit began when the load ended | It took the head once | On a machine of its own it follows the chain, an epoch at a time |
| A row took 330 bytes of JSON to the judge, and 160 in its memory | | Each client packs its own rows into 37 bytes, on all its cores. The id, accounts and amount become a hash of 128 bits |
| Each of a run's two-second stretches read every row | It counted receipts by when they came | They are counted once, by second |

**Options that were not built.**

- *Auditing on a validator's own machine* spares the link. But 190 s of 12,000 lattice payments a second are 170 core-seconds of verifying (calculated), on four cores or one.
- *Splitting the audit over the idle validators* needs a state at the start of each range, and a node serves only that of genesis. Each part would redo the chain before it.
- *Comparing one digest for each height* would move almost no rows. It cannot say how many payments were lost, so it needs the rows as a second path.

**Measured,** on eight cores of a busy machine, with one run each.

| Step | Time |
|---|---|
| A whole run of `run-apart.py` on loopback, with 1.5 million payments in 50 s | The verdict came 4 s after the load |
| Packing a history of 3 million rows | 3.4 s |
| Auditing those payments, in lattice bulks of 256, from one node whose API sends 400 Mbit/s | 13.5 s, and 16 s of processor time |
| All that follows the audit, for 39 million rows that were copies of those | 19 s |

So a run of 200,000 a second for 190 s with four clients should be judged about 50 s after its load (calculated), if the audit keeps pace. More clients shorten that. No run on separate machines has shown it yet.

**What following costs.** The validators together send the chain once more, which is about 1% of what each of 105 sends. A run that must not have that leaves out `--judge`.

**It is as strict as before.** Every acknowledged row must be on the chain at its height with its outcome, and every listed payment must have a row, by id, accounts and amount. Two rows with one id now count as a loss, where the old map kept one of them.
The old comparison read bodies that nothing had verified, and this one reads those of the audit. It no longer shows that one node holds every block.

**Staying together.** In the step `run`, each machine holds one connection to the judge's. No node starts before all machines have joined, since a node of the run before may have the same genesis and would hand over its chain.
A machine that fails to start ends the run for all within a second, where each used to wait five minutes. A validator that is not back by its next wave goes down on time all the same, and its return counts as endless.
