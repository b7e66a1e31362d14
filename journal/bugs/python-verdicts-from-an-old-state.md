# The Python client called a live draft void, and an earlier payment new

**Found by** a tester of the Python client, and one who followed up its leads. The command line did both too.

**How it showed.** Through an honest node that was 1.5 s behind, `submit_draft` raised `Voided`, and the same bytes settled three seconds later. Through such a node a list that was run again
had `earlier` false, so books counted it twice.

**Cause.** Any sent hash outside the draft's row counted as a later one. And a receipt was new if this call had sent anything under its reference.

**Fix.** A draft is void only once orders lead from its `after` to the proved hash. Below the drafter's height the client waits, and with no such path the answer is `undecided`.
A receipt is new only if this call sent that very id, before the receipt's block. The last valid height of a direct payment is drawn from the last sixteenth of the window, so that two calls seldom sign the same id.

**Tests.** `clients/python/tests/test_old_answers.py`.

**Left.** Two calls that send the same bytes cannot tell whose copy settled. That is so for a draft that is submitted again through nodes that are all behind its block, and for two direct payments
that are signed at the same height and draw the same expiry, which is one such pair in 76 by default. The money moves once.
