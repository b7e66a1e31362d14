# Ordinary platforms kept a validator down

Each of these was found by running a node or signer as a service manager, an orchestrator or a shared volume does.

| What happened | The fix | What was not chosen |
|---|---|---|
| A token that was away for 3 s never signed again | Finalize the library once nothing has signed for half a second, so that the next login initializes it | Doing so at every failure: one deleted key is tried each second, and would hold up the keys that work |
| Btrfs gave birth times of zero after a power cut, so every record was a copy | Zero is unknown, also where release 0.3 stored it | |
| `fsGroup` made key files 660 | Take the group's access away. Root's files stay as they are, since root shares a secret that way | Accepting any group, which would leave keys open under a shared login group |
| The unit gave up after five starts without its address | Wait two minutes, then exit, and restart without a limit | `IP_FREEBIND`, under which a mistyped address gives no error at all |
| Two signers ran in one directory of a shared volume | `DirectoryLock` locks a file, and the directory too for release 0.3. Nodes' data and wallets use it as well | |
| `KEYTURN_LOG=warning` named a module, and silenced the rest | Start from `info`, and refuse an unknown word | |
| A container's first process ignored SIGTERM | A handler that exits, until the command has its own | |
| `resume` did not ask where the chain stands | It shows the last block, and takes `--at` or asks at a terminal. The request names the block, and the node checks it again | Requiring `--at`, which would break scripts that follow the manual of 0.3 |
