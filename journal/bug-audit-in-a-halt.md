# `audit` and `export` fail in a halt if the node has an `admin` address

**Found by** a tester of the operator's tools. Both timed out with `catching_up` on a node that was started in a halt.

**Cause.** They learn of the halt from `/v1/network`, which is then served only to operators.

**Open.** No fix has been tried. An idea: put that fact in `/v1/status`.

**Test,** expected to fail: `audit-in-a-halt-needs-admin-route` in `known_issues/`.
