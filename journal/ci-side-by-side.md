# The tests run side by side, and the large crates are split

**Problem.** `.ci/run` took 23 to 36 minutes on 32 cores for release 0.3. Its lints, builds, test binaries and Python ran in turn, so most cores idled during each binary's slowest test.

**Decision.** nextest gives every test a process, and starts the heavy ones first. The lints, the examples, Rust's tests and Python's run as stages side by side.
`governance`, `mempool`, `mesh` and `payments` became crates, so that each builds and is tested apart.

| Run, each once | Time |
|---|---|
| Rust's tests under nextest with 24 threads, at a load of 40 to 110 | 9.4 minutes |
| All of `.ci/run` with built dependencies, at a load of 70 to 250 | 18.5 minutes, of which Python took 15 |
| All of `.ci/run` in a fresh clone, with the token and release 0.3 already built and little else running | 11.8 minutes: 6.5 for Rust's tests, beside 8.8 for Python's |
| A cold build of all tests in the profile `dev` | 139 s, and 47 minutes of processor time |
| The same in the profile `quick` | 119 s, and 31 minutes |

## What failed

- **The profile `quick` gains little.** Dependencies are two thirds of a cold build, and they must stay optimised.
- **A port was safe from other processes for only a minute.** That was enough while one process ran all tests, and handed ports out in turn. A process now keeps its stretches of ports until it ends.
- **The broadcast did not move into `mempool`.** It carries votes and proposals, and writes straight into the replica's effects, so it stays in `protocol`.
- **Several stories held only by their seed.** Changes that shifted the simulator's draws broke them. One showed a metric that missed the batches pulled with a block, and another [a real delay](bugs/slow-validators-delay-payments.md).
