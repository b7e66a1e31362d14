# Testing on closed networks

**Problem.** `genesis build` makes a closed network, but nearly all tests made open ones. Testers of release 0.5.0 then found over thirty bugs that show only on a closed network.

**Decision.** The tests of the command line, the gateway, Python and the guides run closed unless they name a reason. A bank or a wallet has only its own rights. [Testing](../docs/testing.md#closed-networks) has the helpers.

## What the first closed run showed

186 of 955 tests of the command line and the gateway failed, and 173 of about 1,200 cases in Python. Most failed for the test's own sake: it read another's account, a body or the metrics with no right, or ran `payment submit` for nobody. The rest showed bugs.

## Choices

| Question | Tried or weighed | Chosen |
|---|---|---|
| Who has the reader's keys? | Giving them to every command would have made nearly all tests pass, and shown nothing | The test's observer, followers, and `audit`, `export` and `account supply` |
| Commands that name no wallet, such as `payment submit` | An `--as` at each of about 150 places, which older releases refuse | The sandbox adds `--as` for one party, which is `bank` unless the test names another |
| A pass names the URL that its client uses, and many tests put a lying relay before a node | Listing the relay in `api_urls` needs a restart, which changes the test | The relay listens on its node's port at another loopback address, which the node takes for its own |
| A client first asks without a token | That request would use up a fault that strikes once, and the test would pass untested | The relay passes a 401 on, and does not count it |
| A test that the product fails | Marking each as expected to fail would have ended about a hundred checks of working code | It stays open under the bug's name, and one short closed test for each bug is expected to fail |

A wrong guess: the tests of a board of holders were to run closed, with the new holders signing `--offline`. But then nobody can submit the change: a new holder is refused, and the old one is told of a timeout.

## Counts

They are counted from the sources, by test function. Of about 1,030 tests of the command line and the gateway, about 160 begin on an earlier version or release, 73 are open for a reason, and 13 are the expected failures. The others run closed, or need no network.

| Open because | Rust | Python |
|---|---|---|
| It is about what anyone may read, checks by that, or closes the network itself | 20 | 9 |
| No party can check its terms | 16 | 11 |
| A joint account's wallet takes the place of its holder's pass | | 17 |
| A new holder cannot sign, or a leaving one submit | 9 | 7 |
| A wallet that lacks its keys is not told so | 8 | 1 |
| A validator's new machine or a laggard cannot use its own node | 6 | |
| A wrong clock gets no token | 4 | |
| One node decides whether a receiver exists | 3 | 2 |
| A newcomer cannot name its asset | 3 | |
| A joint claim, a repeated opening, a scraper, or a node of another network | 4 | 2 |

## What is left

- The guide for the clearing house stays open, since it needs `account new --asset` and `terms check`. The README's first steps stay open too, and so do both tested examples of the Python README.
- The tests of the node's API, the simulator, the benchmarks and the fault check are unchanged.
- A test can pass on a closed network and check less. To find such tests, part of a run logged each refused command and each relay whose route was never asked. It found that `pay` at a pruned node was refused in the seeded histories, which count that as "unknown".
