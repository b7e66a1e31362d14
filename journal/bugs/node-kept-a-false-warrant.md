# A node kept a false warrant for good

**Found by** a tester of closed networks, who changed a digit of `link/own.json`. A tester of the core found the same with a home that had run under another genesis.

**How it showed.** A follower with a reader's keys got only headers, also after a wipe, and asked for the setting that it had.

**Cause.** The node asked only who had signed its warrants. A peer that finds one false verifies nothing more on that link.

**Fix.** The node verifies each file of link keys as it reads it. It makes its own anew, and ignores a certificate with a warning.

**Cost.** A few signatures at each start.

**Test.** `a_follower_replaces_a_damaged_warrant`.
