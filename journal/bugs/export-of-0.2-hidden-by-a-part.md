# What an export of release 0.2 added was hidden by a later part

**Found by** a tester of `restore`. After exports by 0.2, this build and 0.2 again in one epoch, an audit saw none of the last one's blocks. Once the epoch had ended, it said `missing`.

**Cause.** Release 0.2 appends to an epoch's first object. The part that this build had added took over from that, and headers, unlike bodies, never went back to an earlier part.

**Fix.** If the parts end before the epoch does, a reader also reads the first object to its end, and takes the longer. Writers still go by the parts, so the next export leaves what earlier builds can read.
Seven exports by both programs in turn then passed an audit at depth `all` each.

**Cost.** Two more requests for an unfinished epoch.

**Test.** The end of `an_open_epoch_grows_by_new_parts_and_only_with_its_own_history`.
