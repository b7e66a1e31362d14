# `schedule propose` was refused for a height that it had chosen itself

**Found by** the tests, on a very busy machine. With no `--at`, the command failed with "the activation height has passed".

**Cause.** It takes the earliest height from a node's view. If that node lags or epochs are short, the chain passes the height before the proposal commits.

**Fix.** It reads the view again and proposes anew, until its timeout. A height that the operator named is still refused. It costs nothing.

**Test.** `a_proposal_is_made_anew_if_its_height_passes_and_the_operator_named_none`.
