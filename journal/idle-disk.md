# A disk that fails while nothing commits

## The problem

A node stops when a write fails, and we took that to cover a failed disk. The independent check (seed 5102) failed the
disks of all 16 validators, one after another. Eight exited within 0.1 s. By then the quorum was gone, and the other
eight never tried another write. For ten minutes they said `voting: true` and answered reads with 500.

No acknowledged payment was lost. But an operator would have mended eight disks and found the other eight only when
the quorum came back. Earlier runs had passed because every node happened to have one more write to make.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Why not |
|---|---|
| Change the check to expect an exit only after a write | The node's silence is the fault |
| Stop on a failed read | Nobody may be reading, and one bad sector in old history would let any client stop a validator |
| Sync the signing record with no write | A clean file's sync need not reach the disk |
| Append an empty entry to the signing record | In a stall no entry can be dropped, so a page every 2 s is 177 MB a day |
| Create a new file for each test | A shortage of file descriptors would stop the node |
| **Write and sync a byte of an open, unnamed file after 2 s with no commit** | Chosen |

The test runs on the upkeep thread, so no vote queues behind it, and it never runs while blocks flow at their usual
pace. It adds no file to the data directory. A disk that hangs instead of failing is still not noticed.
