# A body that was no pacs.008 got 503 while no node answered

**Found by** a review of the known limits. A caller repeats a request after 503, and so repeated one that could never pass.

**Cause.** The gateway asked the nodes for the protocol version and the currency before it read the body.

**Fix.** It reads the body first.

**Test.** `a_body_that_is_no_message_is_refused_with_no_node`.
