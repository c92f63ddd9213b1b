# The duration of test.sh

## Problem

`./test.sh` took 18.5 minutes on 32 cores. For 14 of them pytest ran one cluster at a time, which
mostly waits for timeouts. On 2 cores the limit is the CPU time instead, and the aim is 90 minutes.

## Changes

All runs are from a fresh checkout on an idle 32-vCPU AMD EPYC virtual machine, with installation.

| Change | Gain by itself |
|---|---|
| Cluster tests on 8 workers, by file | About 840 s become 143 s, plus 87 s for the tests that call sync(2) |
| The sanitized build and clang-tidy run meanwhile, under `SCHED_IDLE` | 238 of their 323 s overlap the tests |
| Both | 479 s in all, with 184 CPU minutes: about 42 for g++, 60 for the sanitized build, 75 for clang-tidy |
| clang-tidy checks 8 files as one translation unit | A batch takes 9 to 21 CPU seconds, and a single file 3 to 11 (on a loaded machine) |

sync(2) saves every mount of the host and waits for each. It would save the epochs that another test
expects to be unsaved, and hang on that test's paused mount. Those tests are marked `calls_sync` and
run alone. No test's limits or timing changed.

Only compilers run at idle priority. Unit tests with real sockets have timeouts, and could starve.

The whole script was not timed after the batching, and never on 2 cores. The 184 CPU minutes would be 92
minutes there; the batching should save about 25 of them, and the code has grown since.

## Stages without compilers

By 0.3.0 a run took 21 to 36 minutes. Reproducers ran beside the sanitized builds, and two failures were attributed to
disk latency. So all compilers now end first. That removes an overlap, and these changes are to repay it. None was timed
by itself.

| Change | Reason |
|---|---|
| The g++ and clang builds run side by side, one under `SCHED_IDLE` | Each has serial phases: configuration, the last files, linking |
| Only the previous release is built | Stored clusters cover the older ones |
| mold links the clang builds | On a loaded machine, ASan's link and generation jobs summed to 155 s, and those of g++ with ld, at idle priority, to 1,010 s |
| ccache for g++ | It helps only a repeated run, also from another checkout |
| A worker takes one test, or those that share a module's cluster | It took a whole file, or a run of consecutive reproducers |
| 18 workers for clusters instead of 12, and 36 for reproducers instead of 24 | The compilers' cores are free. A default cluster has about 320 threads. |
| The tests of `tests/slow_tests.txt` start first | A long test that starts last runs alone |

At a load average of about 120, the g++ build used 89 CPU minutes, and the ASan build with the linters 83. The `sync`
stage took 199 s, of which the promise checker took 158. The simulations under ASan run beside it at idle priority, and
took 285 s. One seed of `SharedCcacheDirectory` took 237 s of that, so more cores would not shorten it.

### Tests of open bugs

A `race` entry passed with or without its bug, and an `open` one failed CI when its bug did not show. Both now run only in
`scripts/report_open_bugs.sh`. So does each cluster test whose `xfail` marker is not strict. `tests/conftest.py` derives that
from the marker, so the test of a fixed bug cannot stay excluded. The tests of bugs 52 and 500 also assert something that
holds, so they call `pytest.xfail` for the open part and stay in CI.

### Generated headers

`runtime/connection.h` included `message.pb.h`, and with it most generated code. A forward declaration lowered
the source files that it reaches from 296 to 68, and the test files from 194 to 64. It alone gave only 198, because
`client.h` reached a struct with a `Message` member. `session.pb.h` and `shard.pb.h` still reach about 250. Each generated
file also depended on all `.proto` files, and now depends on its imports.

## Rejected

| Option | Reason |
|---|---|
| Precompiled headers for g++ | Parsing is half of a file's time, so I expected a third less. Three files gained 0%, 27% and 12%, each target's header costs 7 s, and the whole build took 89 s instead of 90. It also needs three warnings disabled. "Check sources in batches with clang-tidy" removes it. |
| Unity builds | Files of one directory reuse names in anonymous namespaces, so any new helper could break the build. clang-tidy avoids this by splitting a batch that fails. |
| Unit tests only in the sanitized build | It would save a third of the g++ time, but the shipped compiler would go untested. |
| ccache for the clang builds | Their precompiled headers hold absolute paths, so a hit from another checkout could fail the build. Not tried. |
