# Any error turned a holder's check off

Three testers found it. A holder ran `payment sign` with nodes named while they restarted, or while one lied. It printed a warning, signed a paid row and exited with 0.

`Sign::check` took every error for "unchecked", which was meant for pruning nodes, and signed before the holder could read the warning.

An error now ends the command. If only the search is pruned, the draft's own history stands in for it, since that proves the same.

Test: `a_check_that_meets_an_error_signs_nothing`.

Cost: a signer that names nodes needs them to answer. A machine with no network must name none, or give `--offline`.
