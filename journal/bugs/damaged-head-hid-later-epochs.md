# A damaged frame head in `sealed/` cost the later epochs

**Found by** a tester of `restore`. With an archive that had the damaged epoch but not the newest, a lone validator stayed down, though its disk held the newest intact.

**Cause.** A head gives its frame's length, so the store cannot find the next frame. It uses none that a search finds, since a validator can put chosen bytes into its signature, and so a frame into a seal.

**Fix.** `restore` searches the file and its `*.damaged` copies, and verifies each epoch that it finds as it does the archive's: by its seal, its parent and the anchor. It goes by no checksum of the epoch, so
it also gets back one that has lost only a head. Reading the copies makes a second run finish after a kill, or after a start that set the tail aside.

**What was not chosen.** A start does not search. Peers give it the same epochs, and a node with no peers needs an archive for most damage anyway.

**Cost.** If it finds damage, `restore` holds that file in memory, about 40 MB at the brief's size.

**Test.** `a_damaged_head_among_the_sealed_epochs_costs_no_later_one`. `rot_near_the_end_of_the_headers_costs_no_later_ones_and_a_real_loss_is_named` now cuts into the seal, since the loss of one byte is mended.
