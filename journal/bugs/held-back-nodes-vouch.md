# Nodes with lost records vouched for an old height

**Found by** a reviewer of the design, and shown by a tester of its sites.

**How it showed.** Two wiped nodes and a laggard stood in a halt. The two were rightly held back, but all three said that they had caught up, and answered
404 for an acknowledged payment, with no time limit.

**Cause.** In a stall, any quorum of answers from one height made a node caught up. A wiped node's height says nothing of how far the chain went.

**Fix.** A lost record counts toward that quorum only once its node votes, and so does the node's own. A node that votes but has not caught up keeps asking.
Refusing only while held back would not do: the laggard is intact, and was wrong too.

**Test.** `lost_records_vouch_for_no_height_until_their_operators_resume_them`.

**Cost.** In such a halt, nodes that have restarted answer 503 unless a reader accepts stale state.
