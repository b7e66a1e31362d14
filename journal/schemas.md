# Holding messages to their schemas

**Problem.** The inbox promised a valid document, and passed on any well-formed one that had nine required elements. So one bank could hand another a message that its parser refuses, with the money already held.

| Option | Why not |
|---|---|
| Tell banks to validate | Each would have to decline what its gateway should never have listed |
| Link libxml2, and ship the schemas | A C parser would read hostile input, in the process that has the keys |
| Types that a library generates from the schemas | Such parsers commonly leave out order, counts or patterns, and each would have to be checked for that |
| **A table of the schemas' types, and a walk over the tree that we already have** | Chosen. The four schemas use a dozen constructs. A script derives the table, and fails on any other |

The sender refuses what fails, and the receiver lists it with a problem. No error quotes a text, since that may be a customer's.

**Other versions.** The table has one version of each message. Passing others on unchecked would break the promise, and refusing them would shut out banks on version 2 or 13.
So every message is delivered in the table's version, if it is valid there. That renames `BIC`, and changes no commitment. A receiver needs only one parser. The price is that an element which only another version has is refused.

**How it is checked.** A test writes 2,000 documents of each kind from the table, with a few slips, and requires xmllint's verdict on each. The check is stricter only about years of over four digits, and very long numbers and fractions of a second.
