# By default, a script's rekey gave the account keys that existed only once

**Found by** a reader of the known limits.

**How it showed.** With no terminal, `account rekey --suite` made keys and sent them in one step, and so did Python's `rekey`. A disk that failed before the
next backup took the money with it.

**Cause.** The [two steps](key-file-without-checksum.md) were offered, and the unsafe call stayed the default so that no script would break.

**Fix.** That call now fails before it makes a key. A caller takes the two steps, or says `--without-backup`. No client can see that a backup was really
made, so this only ensures that there is a moment for one.

**Tests.** `a_script_gets_a_moment_for_the_backup_unless_it_declines`, and `test_a_rekey_leaves_a_moment_for_the_backup_unless_its_caller_declines`.

**Cost.** Scripts that rekey in one step must change.
