# Last checks of 0.3.0

All ran on one machine with Linux 7.3, mostly beside other tests, at load averages of 100 to 280 on 32 cores. Unless a row says
otherwise, the commit was 1f7497d. Only the fix of bug 905, in `admin export`, changed the product after it.

| Check | Result |
|---|---|
| Promise checker, four shapes, one hour at 2e7b8d7 | Three passed. `--edges 0 --seed 5101` found bug 761. |
| The same for 33 minutes, seeds 6100 to 6103, at e881483 without 4dea199 | All passed, with 303,221 mutations. |
| The same for 21 minutes, seeds 6200 to 6203 | All passed, with 236,911 mutations. |
| `simulate 7200000000 20000` | One seed failed; see below. |
| `simulate_mounts 7200000000 20000` | Five seeds failed, and were traced later (the first to a hidden caller, the others to [bug 24](bugs/bug-024-shrink-then-growth.md)): `ESTALE` of an `open` in 7200005288, and `EIO` of a load in 7200013102, 7200016524, 7200016540 and 7200017211. |
| pjdfstest | All 8,827 checks passed. |
| fsx and fsstress, as in docs/posix.md | 88,554 and 114,597 operations, without a mismatch, `EIO` or `ESTALE`. `fsck` was clean. Three runs at 2d2b3ca failed; the two with logs had filled their file system, and a larger one passed. |
| The record of an independent tester (a model): 477,674 calls and 65 faults | It failed, because two writes of large files took 33 and 35 s against its limit of 30 s. It found no loss or wrong answer beyond documented errors and bugs 52, 66, 70 and 72. |
| The testers' original scripts, for 116 bugs | 109 passed; see below. |

The three failures at scale were not repeated. Linux 6.1, systemd and the workers per CPU were not tested.

## Seed 7200012881

It reports that the replicas of shard 0 disagree. A removed server restarts with an empty and then an old disk, keeps outdated
copies, and logs that it waits for the added servers. The seed passes if the audit skips that server, so the members agree. Why
the server does not erase its copies is unknown. The audit is unchanged, and the case was not tried on the real system.
The cause was found later: [bug 1110](bugs/bug-1110-removed-server-keeps-replicas.md).

## Original scripts that did not pass

| Bug | Result |
|---|---|
| 4, 73 | They cannot set up their case any more. |
| 109, 116 | Known issues. |
| 93 | A call exceeded 11 s under that load; see its file. |
| 136 | A `cp` of its setup timed out. Its adapted script passes, but failed once at a load average above 300. |
| 19 | It failed once, and then passed 6 runs, as did 2d2b3ca. Other tests were copying its mount namespace, which [makes `umount` return at once](bugs/bug-019-umount-without-save.md). That cause is not confirmed. |

## Leads without a script

- During a directory's `fchmod`, `open` was once denied by the new mode, and `stat` then returned the old one.
- `RecallTracker` counts any commit or release as progress on all recalls of a session, so a stuck recall does not expire a busy one.
- Creating a tree of 5,000 levels and walking it from another mount did not end in 40 s.
- By the code, an export whose reads time out writes partial files and exits with 0.
