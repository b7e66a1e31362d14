# `account follow` lost payments in a pipe, and a kill emptied its cursor

**Found by** a tester of wallets, and one who tried that tester's leads.

**How it showed.** Both ends of a pipe were killed and started again, and 41 of 50 payments never reached the reader. A cursor that a backup by hard links had given a second name was empty after a kill,
and so was the backup. A full pipe kept the command from ending on a signal. After a full disk at the first line of an empty file, it said for good that the file had been rotated.

**Cause.** The cursor moved once lines were in the pipe's buffer. A file with two names was rewritten in place, so that it would keep both. The write to a pipe blocked the task that waits for signals.
The note of a line that has begun stayed although its write had failed.

**Fix.** Lines go into an empty pipe, 4 KB at a time, and the cursor moves once it is empty again. That alone would lose what sits in the reader's own buffer. So the last line of a page goes by itself: a reader
that takes it has used up the others. That line is kept in the cursor, and is sent again unless the run ends by itself. A standard output that is a file is synced first.
The cursor is always replaced by a rename. A failed write that left nothing takes its note back.

A later tester lost lines in a socket, which is what Node.js gives a child as its pipe. The command cannot see how full that is, so the cursor keeps the last 320 KB of lines, and those are sent again.

Holding the cursor one page back would have spared the extra field, but a quiet account's cursor would then have stayed at a block that nodes prune.

**Tests.** `crates/keyturn/tests/cli/wallets/pipes.rs`.

**Cost.** A program must read the pipe while the command runs, and not only after it has ended. A stop by a signal repeats one line, or up to 320 KB into a socket. A cursor that is mounted by itself cannot be replaced, so its folder must be mounted.

**Left, with no fix.** A pipe carries no acknowledgement. A reader that reads ahead of its bookings, or dies with the last line of a run with `--once`, still loses what it had taken. So does the reader of a socket with buffers of over 320 KB. `--out FILE` has neither limit.

Take two readers that read the same bytes at the same times, and then die. One has booked them all, and the other none. The command sees no difference, and the second may hold any number of lines for any time.
So it could miss none only by sending every line since the first at each start, which is to have no cursor. [A later fix](dead-reader-lost-payments.md) lets the reader say where it is.
