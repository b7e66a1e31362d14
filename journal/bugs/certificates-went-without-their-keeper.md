# Certificates went while their only keeper was down

**Found by** a tester who followed the manual.

**How it showed.** The one node with `keep_certificates` was down for three epochs. The others had dropped those certificates by then, so `audit --depth all` failed for good.

**Cause.** A node asked nobody before it dropped certificates, and the manual advised a single keeper of them.

**Fix.** A node that names `keepers` drops certificates only once [each of them](../keepers-word.md) has them or says that it keeps none. The manual has the operators name that node.

**Weighed and dropped.** Keeping certificates while any validator is absent. A keeper is often a follower, which no node knows of unless it is named, and one dead validator would fill every disk.

**What is left.** A node that names no keeper still drops its certificates after two epochs. The seal then proves those blocks.

**Test.** `certificates_stay_until_their_keeper_is_back_and_has_them`.
