# Late messages passed for slow clocks

**Found by** a reader of the limits on dates, and shown by a story. Four validators had right clocks, and the messages that tell those took two minutes. Blocks were dated two minutes early.

**Cause.** A node took a peer's clock as of the moment when the message came. Each saw three clocks that agreed on an earlier time, and corrected its own to that.

**Fix.** A delay can only make a clock look slow. So a node that is told a clock over 10 s behind its own asks for it again, with its own monotonic time, and counts it only if the answer comes within 10 s.
Until then it counts none for that peer, unless an earlier answer agrees. Right clocks on timely links exchange nothing new.

| Option, on paper | Why not |
|---|---|
| Ask in every version | A node of 0.4.0 refuses a message that it does not know |
| Never correct a clock backward | A fast clock would cost a round whenever it leads, and unequal delays would still look like disarray |
| Go by the link's round trip | That is the least of four samples, and says nothing of one message |

**Cost.** Two more kinds of message. A node with a fast clock learns the common time one round trip later.

**What is left.** Earlier versions stay as they were. It was not shown on real processes, whose links close once a ping has waited 20 s.

**Tests.** `right_clocks_give_the_right_time_though_their_messages_are_late`. The same story is expected to fail under version 5. `wrong_clocks_that_learn_the_common_time_by_asking_cost_no_round` shows that the answers count.
