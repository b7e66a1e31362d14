# An output replaced a node's files if they lay behind a link

**Found by** a tester of keys.

**How it showed.** A home's `data` was a symbolic link to another disk, and its `config.toml` a link too. `checkpoint take --out` replaced the settings and the signing record, and the node ended.

**Cause.** Only the path with every link followed was checked, and that lies in no home. Neither file is known by its contents.

**Fix.** The path is also checked as it was given, and after each link that its last name leads through. The files of a signing record are refused by their names, wherever they are.

**Test.** `the_files_of_a_home_are_refused_behind_links_too`.

**What is left.** Settings or blocks that are named by their place outside the home are not recognised, since nothing there points back to it.
