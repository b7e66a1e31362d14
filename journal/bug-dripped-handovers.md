# One node that drips handovers stops a command

**Found by** a tester of the fixes for clients. Beside three honest nodes, one gave a true handover every 4 s, and commands timed out.

**Cause.** Any page counts as progress, and progress keeps the other nodes out.

**Open.** No fix has been tried. An idea: count a short page that is not the last as a bad answer, and try another node now and then.

**Test,** expected to fail: `dripped-handovers-stop-a-client` in `known_issues/`.
