# One liar and one takeover halted the chain for good

**Found by** the simulator, and long listed as having no fix. A second reader of that argument saw that it proved too little.

**How it showed.** A lying leader gives X to W and A, and Y to B. It shows its own prepare vote only to W, which signs commit on X and fails. W's standby has that vote from the guard, but not the certificate.
A and B skip, and the liar falls silent. W may not skip and B may not prepare X, so the round gets no certificate of either kind.

**Cause.** Only a certificate could end a round. The old argument showed that W must not skip, and took that for a proof that nothing can go on.

**Fix.** Rule 9 of the specification. If each member of a quorum has signed skip or commit on X, no other block can commit in that round. If a third has also prepared X, it was justified there. A later leader
may then propose X as if it had a prepare certificate. Nobody signs commit on such evidence. It is used only in a stall, needs no new message, and changes no block's validity.
A validator of an earlier release takes such a proposal for unjustified, so the halt ends only once a quorum runs the rule.

**What failed.**
- The second reader's rule lacked the third of prepare votes. A liar's commit beside two honest skips would then carry any block past earlier rounds.
- The model's honest leader first proposed the latest block that it could justify. The check found a dead end at once: a liar shows its votes to that leader alone, and they cannot be asked for as a certificate can.
  So a leader prefers whatever certificates justify, and then the block on which it has signed commit itself. The model now asks the core for that choice.
- Storing each certificate in the guard would also work, at up to 350 KB a block on the way of every commit vote.

**Cost.** None outside a stall.

**Tests.** `a_takeover_after_a_commit_in_a_round_with_two_proposals_halts_nothing`, and `crates/consensus/tests/split_round.rs`. The model check now looks for dead ends beside a liar and a standby,
and found this one in five steps before the fix. It explores the rule for forks over three rounds. The simulator's judge no longer excuses this halt, and has its own reading of the rule. Until it got that, 58 of 7,000 seeds failed on proposals that rest on it.

**Rule 8 since then.** Rule 9 also ends the round that rule 8 was made for. With rule 8 taken out, its story still commits, and the full model check finds no dead end.
So the story asserts the vote itself, and the planted bug `never-echoes` no longer names the model. Whether any run still needs rule 8 is open.
