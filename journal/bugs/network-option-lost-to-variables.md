# A rehearsal with `--network` paid on the real network

**Found by** a tester who tried the mishaps of similar systems.

**How it showed.** A shell had `KEYTURN_GENESIS` and `KEYTURN_NODES` for the real network, as the guide says. `keyturn pay trial.csv --network test/network.json`
paid real money, with exit status 0. `account show --network` then gave the real balance too, and so confirmed the mistake.

**Cause.** The command line's parser fills an option from its variable, and the code preferred a genesis and nodes to a network without asking where each came from.

**Fix.** `Setting` keeps a value's origin. An option beats a variable, for the genesis, the nodes and the accounts `test:N` alike, and in `status` too. A genesis and a network of
equal rank must be of one network. `KEYTURN_CHECKPOINT` still applies beside `--network`: another network's checkpoint only makes the command fail, while dropping it would
weaken a verifier unasked.

Comparing a value with its variable would have been shorter, but cannot tell `--genesis G` from `KEYTURN_GENESIS=G`.

**Test.** `an_option_beats_the_variables_and_a_mix_of_two_networks_is_refused`.

**Cost.** `--genesis` beside a `KEYTURN_NETWORK` of another network needs `--node`.
