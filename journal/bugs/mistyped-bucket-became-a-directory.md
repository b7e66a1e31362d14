# A mistyped bucket became a directory, and a foreign directory was called too new

**Found by** a tester of custody.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `archive = "s3:/history/main"`, a node filled a directory in its home and called the history archived | Any text without `://` was a directory | Text that begins with `s3:`, `gs:` or `az:` must be a bucket | `a_location_is_a_directory_or_a_bucket` |
| A home with another network's `data/` failed with "format version 2 is unknown" | The directory's version was looked at before its network | The network comes first | `the_fence_has_version_2_and_outlasts_damage_and_a_later_one_is_refused` |

**Cost.** A node with that slip no longer starts. A directory of such a name needs `./` before it.
