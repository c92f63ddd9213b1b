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

## Rejected

| Option | Reason |
|---|---|
| Precompiled headers for g++ | Parsing is half of a file's time, so I expected a third less. Three files gained 0%, 27% and 12%, each target's header costs 7 s, and the whole build took 89 s instead of 90. It also needs three warnings disabled. "Check sources in batches with clang-tidy" removes it. |
| Unity builds | Files of one directory reuse names in anonymous namespaces, so any new helper could break the build. clang-tidy avoids this by splitting a batch that fails. |
| Unit tests only in the sanitized build | It would save a third of the g++ time, but the shipped compiler would go untested. |
