# The national run

**Problem.** The migration run should hold with 12,000 singly signed lattice payments a second, or 65,000 through 40 gateways, on 150 validators of four cores.
Protocol version 5 had never run on more than 32 real validators, and its bytes were about to be frozen.

## The question for 150 machines

One machine carries 32 validators at 3,000 lattice payments a second, a nineteenth of the run's work. There, in emulated regions, `762926fd` lost nothing through three waves and both activations.
But its p99 was 3.2 s, and 3.8 s in the era in which the first wave returned. All validators share the cores, so that may be the machine's doing. Only separate machines can say:

1. Does a rule or limit of version 5 bind when 44 validators claim their seats at once, and 106 accept a handover, beside blocks of 21 MB?
2. What fills first at 12,000 a second with 30% of the weight down or returning: a core, a disk, or the link of a relay or of the busiest entry node?

Columns, relays and the number of votes all follow the committee's size, so fewer than 150 machines would answer another question. The run is cut to 200 s and three waves.
