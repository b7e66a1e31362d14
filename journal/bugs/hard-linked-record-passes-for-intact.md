# A backup by hard links passed for an intact signing record

**Found by** two testers, who read it in the code.

**Cause.** A record names its own file, so that a copy is noticed. A hard link is that very file, and stays behind when the next start writes a new one.

**Fix.** A start spoils the label of the file that it has replaced, if that still has a name. It then reads as a copy. The same holds for a signer's guard.

**Test.** `a_hard_link_from_before_the_last_start_is_lost_and_keeps_its_votes`.

**What is left.** A power cut between the two steps leaves the link as it was, like a snapshot of the volume.
