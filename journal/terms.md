# Terms on the command line

**The problem.** A netting cycle of 40 members takes 20 holds and one atomic bulk. Each hold must match its leg in reference, receiver, amount and digest, and any step may be run again after a crash.

| Question | Options | Chosen, and why |
|---|---|---|
| Where references come from | A column of the file; a random draw; one name | One name. A column can be respelled by a spreadsheet, and a draw makes a second `terms draw` a second cycle. With a name, changed terms conflict with the holds of the first |
| Whether the file holds the digest | Store it, or compute it | It is computed from the legs each time, so a payer binds its money to what it has read |
| How a rejected bulk is tried again | Draw new references on each run, or number the attempts | Numbers. A repeat of a settled attempt then reports it as settled, and not as a failure for want of holds |
| Terms in which only the settler pays | Allow, or refuse | Refuse. `pay --atomic` does that, and [only an acceptance tells terms from longer ones](bugs/terms-told-by-their-legs.md) |

An atomic bulk is signed once, and sent as a draft would be. The usual loop signs again whichever rows are open, which could split it. If it expires, the same command signs it anew.

The tests are the command line's `atomic.rs`, and the guide to a clearing house.
