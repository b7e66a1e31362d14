# A left machine took the answers of its validator

**Found by** a tester of seats. With both of a validator's machines running, a halt did not end, and another validator did not return from a lost disk.

**Cause.** Questions and answers were counted by validator, though two processes ask and answer under one name.

| Count | What the left machine did | Fix |
|---|---|---|
| One answer in 100 ms to each peer | It asked just before the present machine, every time | Three may come at once, at the same rate |
| One slow answer waits for each peer | Its own replaced the other's | One waits for each of three processes |
| One answer is taken for each question | Its "I do not vote" came first | Voters' answers are counted apart |
| One report is kept of each peer | Its own replaced the voter's | At the same height, a voter's stays |

| Option | Why not |
|---|---|
| Keep all of these by process | A liar makes up processes, so each count would need a bound by validator as well |
| Always keep a voter's report | A voter that has restarted could then never report a stall |

**Tests.** `a_halt_ends_though_a_left_machine_asks_each_question_just_before_the_present_one`, `a_wiped_validator_returns_though_anothers_left_machine_answers_first` and
`each_of_a_validators_few_processes_gets_one_slow_answer`. All failed before.
