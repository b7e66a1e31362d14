# Many addresses together could hold any multiple of admission's window

**Found by** the author of the fair queue, who listed it as open.

**Cause.** A client within its share is served beyond a full window, from a reserve. Each block filled that reserve again, though the transfers that it had let in were still waiting. So new addresses could add a window in every block.

**Fix.** While the window is full, the reserves regain only what blocks have freed.

**Rejected.** A fixed bound on the total. The window shrinks in a backlog, so one client's flood can be several times its size, and such a bound would then refuse everyone else.

**Cost.** Once many addresses have used the reserve up, newcomers get in only as fast as blocks make room.

**Test.** `ever_new_clients_get_no_more_beyond_the_window_than_blocks_free` failed before.

## Still open: repeats that only the log shows

Such a repeat costs two reads from the disk, and counts as 465 ns of waste. To charge the reads was weighed on paper and not built.
A batch is looked up as a whole, so its reads are spent before its waste shows, and a faulty lane would only send the next. Voters would also decline the blocks of earlier releases' leaders that name many.
A fix has to look a batch up in parts, and stop at the first that wastes much. `known_limit_a_repeat_that_only_the_log_shows_counts_as_the_waste_of_its_reads` shows the count.
