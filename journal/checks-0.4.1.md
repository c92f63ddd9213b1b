# Checks of 0.4.1

Independent testers (models) wrote these reports. They ran on one busy machine with Linux 7.3, unless another kernel is named.

## The core and the operator's tools, at edc627d0

Finds 1 to 12 are bugs 3300, 3301, 3304 to 3309, 3303 and 3310 to 3312.

### What held

Four workers checked each read against a model, through three mounts, with files of up to 12 MiB. Logs were small, so that replicas needed copies. `fsck` ran in a loop.

| Faults | Size | Result |
|---|---|---|
| Kills, pauses, cuts, empty and old disks, membership changes; 1, 3 and 5 replicas; one run with snapshots | 5 runs, about 65,000 calls | No wrong answer, crash or defect. With 3 replicas a single fault delayed a call by at most 2 s. |
| Upgrades and rollbacks between 0.3.0 and this release, with empty and old disks and membership changes | 1 run, 15,000 calls | The same |
| Full disks and exhausted inodes on servers and edges, also across a restart | 1 run, 10,000 calls | The same, and no deletion failed |
| XFS: power loss during drains and copies, and frozen disks | 1 run, 10,000 calls | The same |
| `evict` and `export` of random epochs, against a local copy | About 55 sessions | Each exported file was right, and none was missing |

### Leads without a run

- Not tried: Btrfs, thin provisioning, disk quotas, slow syncs, and hundreds of simultaneous recoveries.

## Clients, io_uring, 32-bit programs and Debian's kernels, at edc627d0

Finds 1 to 8 are bugs 3302, 3313 to 3318 and 3327.

### What held

- Sequential data calls (x86-64, i386, io_uring, `io_submit`, `splice`, mappings, `open_requests=off`) against a model: about 80,000 on 7.3, 13,000 on 6.12 and 2,600 on 6.1, apart from the finds and leads. Namespace calls of three users against tmpfs: over 300,000 on 7.3, about 2,000 on each old kernel.
- Concurrent appends of up to 2.5 MB through `O_APPEND` by each interface, beside truncations and signals; io_uring writes at queue depth 16; threads that mix mappings, `mlock`, `fork` and punches (7.3 and 6.1). `execve` beside recalls, and offsets near 2^63 (7.3).
- I killed, paused and cut no nodes under load; only find 6 has a crash.

### Leads

- One `getcwd` gave `ENOENT` for an existing directory after completed renames, with no fault, under load. It did not repeat in 150 replays.
- `RWF_APPEND` through `O_RDWR` gives `EINTR` just after another mount's *completed* truncation (13 times in the fuzzer). Bug 66 names only appends.
- A sequential directory rename sometimes takes 2.0 s with no fault, which is `kWalkTimeout`.
- A 32-bit `mkdirat` gave `ESTALE` without a race (2/2), perhaps find 8.
- Read only: a `flock` that is held only through a registered io_uring file or a mapping escapes the scan for holders of lost locks (L8). Path calls of i386 on directories save synchronously (B1).
- The project's scripts of name races were too slow for the guest, so those races are untested on 6.1.

## A record against the promises, at edc627d0

Finds 1 to 8 are bugs 3319 to 3326. The letters name promises of the manual: B the brief's, D durability, O order, F faults, S space, A access,
L locks, C commands and X POSIX behavior.

### The record

About 1.4 million calls in 21 runs. Each was compared at once with ext4: result, errno, data, attributes, inode number and whether times changed. 1,379 faults and events: 405 kills of a mount, 182 pauses, 163 cuts, 126 server kills, 68 edge kills, 64 suspends, 90 remounts, and 281 fills or emptyings of the file system. Up to 8 sequential histories shared 3 to 5 mounts (plain, restricted, `subdir`, `open_requests=off`, `sync=always`), so faults also hit running calls. After 367 kills and 109 pauses, the state was a prefix with every save. No saved data was lost, and each `fsck` was clean. Bug 3025 occurred once.

The checker is among the [unmerged changes](unmerged-changes.md). Its limits: no two calls race for one object, and it was not tested on falsified records. It excuses `ESTALE` for nameless files, `EACCES` through closed descriptors, and `ENOSPC` when full. Later runs ignored `FIONREAD`.

| Result | Promises |
|---|---|
| Broken | A4, A7, A8, B9, B10, B11, D11, L1, O2, O8, O9, X1, X5 |
| Checked and held, for these calls and faults | B8, B12; D1 to D3, D6, D10; O1, O3, O12 (ctime only), O13; S1, S2, S7, S9; F1, F13; X3 (times, inode numbers), X4 (`SEEK_DATA`), X13 to X15; L5; C7, C8 |
| Checked in part | X8 (only `execve` beside a writer; 2 misses on plain mounts are not traced, and may be the documented `chmod +x` case); S8, S10, A11, A12; N1, N2, N4 (one probe each) |
| Not checked | B4 to B7, B13; D12 to D15; O10, O14, O15; A3, A10, A15; S4 to S6, S11, S12; F5, F11, F15, F16, F18; X2, X6, X9, X11, X12; L2, L3, L6 to L11; N3; all that a record cannot show |

### Leads without a script

- After a remote `RENAME_EXCHANGE`, `getcwd` on a restricted mount returned `.epochfs-refresh-\nN`, with no expiry. It replays deterministically. The displaced directory's new path was closed to the credential, so it keeps the temporary name.
- A load from a mapping failed once on a restricted mount where ext4 succeeded; probably find 6 as `SIGBUS`.
- `fgetxattr` and `readlinkat` gave `EACCES` on restricted mounts for open descriptors that had a searchable path, after remote renames; probably beneath unlistable directories.
- `rename` into a directory that another mount has removed gave `EINVAL` instead of `ENOENT`, and other calls there `EACCES` or `EPERM`.
- Find 3 on Linux 6.1 and 6.12, with mounts beneath the source. Find 6 through bug 3034.

## Testers of the fixes

| Changes | Finds | What passed | Not tried |
|---|---|---|---|
| The repair by masking, `restore` and `import`, at d27642cf | Bugs 3328 to 3331, all caused by fixes, and all fixed | Seven runs with damage and kills; stores of 0.3.0 and 0.4.0 | Real bad sectors, a rollback during a repair, power loss around `MASKS`, and all later storage changes |
| `close`, appends and write-backs, at 8bd7dca6 | Bugs 3241 and 3332 to 3334, all caused by fixes | A path fuzzer, mapped stores with a kill, three linkers, SQLite | `umount`, `sync`, Linux 6.12, 32-bit programs, and the changes of `..` |
| Permissions, suspend and cuts, at 8bd7dca6 | Bugs 3334 and 3335, both caused by fixes | One run each of suspends, revocations, five cuts and the rolling upgrade from 0.4.0 | Denials by group; epochs that a mount supplies while a shard is stopped |

pjdfstest, fsx and 20,000 new seeds of the kernel model did not run on these commits.

### Leads without a script

- The new network hook's `suspend --keep-session` fails on a daemon of 0.4.0 that still runs, so nothing flushes before the link stops (bug 3420).
- A descriptor of a directory that was just removed gives `ESTALE` after `suspend`. By the code, `umount` during a suspension keeps its retentions for 7 days (bugs 3421 and 3422).
- A `POSIX_FADV_WILLNEED` of a file that is open with `O_RDWR` stalls other writers while its caller computes.

## Three testers at 395c1682

| Part | Finds | What held | Not tried |
|---|---|---|---|
| The real RocksDB, replica health and the operator's tools | Bugs 3445, 3446, 3448, 3450, 3501 and 3522 to 3524 | About 90 rounds of random damage with over 500 repairs; 45 rounds of power losses and hung or full disks; three runs of upgrade, rollback and restore | `restore --test`, `declare-lost` and `admin export` beside damage; five replicas |
| Clients, on three kernels | Bugs 3402, 3408, 3409 and 3461 | 70,000 namespace calls and 650 sequences of data calls against tmpfs; 12,000 confirmed saves under kills, cuts and pauses | git, make and linkers; `sync`, `syncfs` and `umount` in guests; a real suspend |
| Records of racing calls under faults | Bugs 3400, 3401, 3407, 3449 and 3520 | 4,800 lock calls; 1,300 changes of access beside readers; 1,074 discards; 14 revocations; 139,000 calls with 95 faults in the earlier checkers | The largest scale, the order of lock waiters, the limits of space, and relays through a follower |

The third tester's recorders are among the [unmerged changes](unmerged-changes.md). They were not tested on falsified records.

### Leads without a script

- One `ENOSPC` on disks of 400 MB followed a hung disk that had had write errors. See [the storage checks](#storage-and-tools-at-99e0b8ff).
- One append of 200 KiB through `O_RDWR | O_APPEND | O_DIRECT` did not return for 40 s beside another mount's appends. Over 3,000 further rounds passed, and so did 60 s of such appends to six files.
- `sync(2)` with one mapped store has not run on Linux 7.3, which waits for no write-back of a FUSE mount (bug 3461).
- Two concurrent `mount` commands beside a container may stack two mounts, and nothing restarts a killed `unmount-hook` (bugs 3642 and 3643).
- By the code, a stalled leader can hand over to a store that 0.4.0 has repaired, while a reference lags only briefly (bug 3681).
- By the code, the old and the new daemon of one mount point can overwrite each other's `revocations` (bug 3641).
- By the code, `StoredChangeSet::load_data` aborts the daemon on a read error of the state directory, and can block its event loop on a hung disk (bug 3640).

## Testers of the later fixes

| Changes | Finds | What passed | Not tried |
|---|---|---|---|
| Unmounts, deferred write-backs and the overdraft, at a169beb2 | Bugs 3426 to 3428 and 3502, and a false `EFBIG` from the fix of 3041 | Seven ways to end a mount beside a namespace; mapped writers on a full file system through cuts | An exhausted overdraft, the wait of bug 651, and a general load |
| Replica moves, second cuts, lost locks and memory, at fad6ce03 | Two remainders of bug 3520, and bugs 3504 and 3505 | Spilled epochs in cuts; replacements beside damage and crashes; three seeds of writers under faults | Most of 499c9764: retired logs, the MTU, the relay to edges; the health reports |
| Paths, mount points and permissions, at fad6ce03 | Bugs 3503 and 3506 | git, make, two linkers and SQLite on two mounts; 72 races of permissions; four loads of renames | `syncfs`, the start of a mount, direct descriptors, placeholders, and faults |

## Three testers at 99e0b8ff

| Part | Finds | What held | Not tried |
|---|---|---|---|
| A record of racing calls | Bugs 3700 to 3702 | 13 runs with 275,614 calls and 467 faults, power losses included, and a clean `fsck`. The checker detects nine kinds of falsified records, but does not judge errors. | Restricted credentials, old kernels, io_uring, 32-bit calls and damaged blocks |
| Clients, on three kernels | Bugs 3605, 3622, 3646 and 3662 | All 8,827 checks of pjdfstest; 77,692 operations of fsx; 2,235 saves beside shutdowns; git, make, SQLite and Node beside faults on 7.3 | fsstress, and git and make in guests |
| The operator's tools | Bugs 3685 to 3687 | About 370 rounds of random faults with 1 to 5 replicas; 110 rounds of bit flips; 24 upgrades with a restore; 14 exports | The package, an interrupted `restore`, and the revocation of servers and edges |

The record covers the promises B8, B9, D1, D8, D10, O1 to O3, O7, L1 and M1. Single probes cover L2, L10, L11, D12, D13, D15, O10, O15, S4, S6, S12, X2, X9 and X11.
Its checker is among the [unmerged changes](unmerged-changes.md).

### Leads without a script

- `retired-store` outlives a rollback to 0.4.0, and `restore --server` fails if the backup's top-level `cluster-map` is damaged (bugs 3881 and 3882).
- SQLite on two mounts missed a deadline of 100 s in both guests, on an overloaded host.
- By the code, `remount,ro` without the package's helper removes the unmount hook.

## Testers and a reviewer of the fixes after 99e0b8ff

| Changes | Finds | What passed | Not tried |
|---|---|---|---|
| Paths, up to 976a63f7 | Bug 3624, and the regression 3625 | 85 kinds of calls beside closed and moved ancestors; git, make and SQLite beside renames and `chmod` | Restricted credentials, partitions, io_uring and old kernels |
| Lost locks, read-aheads, spilled epochs and space, up to 976a63f7 | Bugs 3649 and 3703 | 11 loads on a full file system; 7,460 cancelled read-aheads; 80 MiB of spilled epochs beside faults | Guests, and a hung state directory |
| Logs and appends, at 86901ae2 | Bugs 3606, 3608, 3609 and 3688 | 57 crashes of all servers beside damage; 2,373 records beside stores | Bugs 3682, 3686 and 3603 |

No tester has tried the fixes of bugs 3605, 3607, 3623 to 3625, 3648 and 3688, nor those of 3462, 3468 to 3470 and 3661. A reviewer (a model) read them all, and found faults in the fixes of 3469, 3606 and 3641.

### Leads without a script

- Before Linux 6.18, `store_to_page` silently stores nothing if `fork` fails. By the code, `syncfs` can then succeed after a discard.
- A restarted unmount hook keeps a forked copy of the daemon's memory.
- The files of bugs 3506, 3625 and 3688 name narrow remainders that were only read.
- `waiting_calls_reach_protected_objects.py` once gave `ENODATA`, at a load average of 770. It passed 24 further runs. That is the right answer of a call that does not wait:
  without the step that recalls the objects, exactly the nine reads of a readable object give it. The script now repeats a round in which such a read has returned during the partition.

## Three testers at 37811307

| Part | Finds | What held | Not tried |
|---|---|---|---|
| A record of racing calls and their errors | Bugs 3808 and 3820, both regressions, and 3860 and 3861 | About 900,000 calls through x86-64, i386 and io_uring, 40,000 of them on Linux 6.1 and 6.12; 42,000 saves beside crashes; about 450 faults, with 53 power losses. No saved data was lost, and each `fsck` was clean. The checker detected 179 of 179 falsified records. | Damage on several nodes, scale and waiting times. Errors beside a mount's crash were not judged. |
| Clients, on three kernels, and the fixes that no tester had tried | Eight: bugs 3801, 3803 to 3807, 3821 and 3822. 0.4.0 passes the scripts of six. | About 90,000 path calls against tmpfs; 85,000 data calls; 139 reproducers with 32-bit calls | The fixes of 3607, 3648 and 3661 were only read; those of 3468 and 3469 were not tried. |
| The operator's procedures, with the installed package | Seven: bugs 3884, 3885, 3887 to 3889, 3900 and 3901. Four lost saved data, and 0.4.0 passes the scripts of two of those. | 176 runs of procedures, with 176,000 operations and 150 faults | Real systemd, power loss, a rejected epoch, copies without a plan, and releases before 0.3.0 |

The record covers the promises B8 to B10, D1, D2, D4, D8, D10, D14, O1 to O5, O7 to O9, O12, A1, A2, A4, A7, A9, L1, L4, F13, X1, X6 and C8. It broke X1, O8 and O9.

### Leads without a script

- After a killed extending write, another mount's `sendfile` and page faults used the old size for under 0.5 s, in 9 of 25 tries.
- An io_uring write at a former size gave `ESTALE` shortly after a race. So did a 32-bit `rename` beside one exchange, and an io_uring `open` after moves of directories.
- A restricted mount's `rename` twice gave `EACCES` instead of `ENOENT`, after its source's parent had moved.

## Testers of the fixes at 9ce71d4f

| Changes | Finds | What passed | Not tried |
|---|---|---|---|
| Paths, appends and unmounts | Bugs 3811 to 3813 and 3824, which 0.4.0 does not have | 800 rounds of git, make, three linkers, SQLite and overlays beside changes of ancestors; 36,000 random steps; 11 remounts, kills and unmounts on each of three kernels | The fixes of 3608, 3609, 3649, 3821 and 3840 were only read. |
| Retired logs and marked copies, also at d14f4122 | Bugs 3892 to 3894, a remainder of 3900, and a reproduction of 3890 | 196 crashes beside faults of a minority of the disks, with 3 and 5 replicas. One of ten runs stopped on a server of 0.4.0 (bug 3688). | The fixes of 3888 and 3891 |

No tester has tried the fixes of bugs 3447, 3822, 3823, 3860, 3861 and 3902.

### Leads without a script

- By the code, an edge's third retirement deletes the later retired log that it still awaits. That became [bug 3945](bugs/bug-3945-third-retirement-deletes-awaited-edge-log.md).
- In a cut office, `epochfs status` once took over 8 s.
- By the code, the `ESTALE` of bug 3809 remains if the held change ends between a call's restart and its retry. The fix of bug 3447 ends the wait for a session's whole grant.

## Developers' runs after 37811307

| Check | Result |
|---|---|
| 20,000 new seeds of the kernel model, at 3007b80c | One failed. Seed 2006007701928 gives `EIO` for a load beside a stalled truncation. That matches limit 24, and was traced only in part. |
| The testers' original scripts: kernels | 16 of 17 passed. One of bug 3003 exceeded its 400 s at a load average of 180, and passed in 202 s when repeated. |
| The same: mounts | 18 of 19 passed. The other shows the open bug 3085. |
| The same: storage and tools | All 32 passed in one run. In a later one, that of bug 3061 could not set up its case under load, and passed alone. |
| 26 variants of the cluster file | 12 gave the expected map, and 14 were rejected with their cause. |

## Checks at 0a32b53d

A developer (a model) ran each of these once, at the same time.

| Check | Result |
|---|---|
| The promise checker for 300 s without `sync`, seeds 9401 to 9404: `--edges 3`, `--edges 0`, `--capacity 48MiB` and `--spares 4` | All four passed, with 58,680 mutations. |
| pjdfstest 85a8aea | All 8,827 checks passed. |
| fsx (xfstests 51346b3c) for 240 s on each of two mounts, while the other read its file | 73,891 operations without a mismatch |
| `quickstart.sh` and `scripts/package.sh` in a fresh clone | Both succeeded. That package was not installed. |

An independent tester (a model) checked new records on Linux 7.3, with about 226,000 calls. It found no lost save, reordering, wrong data or exposure, and one false error: bug 3903.
Four histories had 10,142 saves of six kinds and 37 rounds of power loss. With `close=async` and no edges, that checker reported seven violations, as it should.
The records cover the promises B8, B9, D1, D2 in part, D4, D8, D10, D14, O1 to O5, O7, O8, O12, L1, L4, A1, A4, A7, A8, C4, C8, F13, X1, X5 to X7, R1, R2, R13, R14, M1 and M7.
Errors of overlapping calls were only counted.

Six runs failed. Two showed bug 3903, and one of those also an `EINTR` like that of bug 3824. In one, a mount slept beyond its lease, lost a mapped store as documented,
and gave `EIO` for longer than the checker allowed; why its discard was noticed only after 6 s is unknown. Three were errors of the harness.
A lead: a mount that has just been revoked sometimes gives `EIO` before `EACCES`.
It is no bug. In seven revocations under load, `EIO` came only on mounts that had discarded an epoch, from loops that use descriptors. That is the report of the discard.

## Three testers at c0d5776e

| Part | Finds | What held | Not tried |
|---|---|---|---|
| A record against the promises | Bugs 3911 to 3913 and 3986, which 0.4.0 has too, and bug 3988 | 292,743 calls, 56,703 saves and 584 faults, including full, empty, old and damaged disks. No save was lost, and each `fsck` was clean. Three of the nine runs had false alarms, and were not repeated with the corrected checker. | Scale, time bounds, upgrades and old kernels |
| Clients, and the fixes of 3447, 3608, 3609, 3649, 3821 to 3823, 3840, 3860 and 3861 | Bugs 3930, 3932, 3965 to 3967, 3985 and 3987 | vim, git, rsync, tar, ccache, four linkers and SQLite on three mounts, beside about 130 faults | Linux 6.1 and restricted credentials |
| The operator's tools, and the fixes of 3888, 3891 and 3902 | Bugs 3950 to 3952 | 32 exports, 16 rounds of overlapping membership changes, 7 rollbacks and 2 restores | 0.4.0 was not compared. |

The record covers the promises B8 to B12, D1, D6, D8, D10 to D12, O1 to O5, O7, O8, O13, A1 to A4, A15, S1, S2, S7, F8, F13, F18, L1, L3, L5, L7 to L9, R1, R2, R13, R14, M1, M7, M12, X6 and C8.

### Leads without a script

- One competing `rename` gave `ESTALE` in 6 of 118 rounds, also on 0.4.0, although limit 72 takes two races.
- A listing beneath a directory with mode 0701 once gave a false `EACCES`.
- At load averages of 200 to 450, a recall behind a stalled append sometimes took over 12 s instead of 4 s.
- By the code, a drain can erase the last reference beside a store that 0.4.0 has repaired, and `credential revoke` against the test of a backup records the revocation in the original's authority.

## Testers of the fixes at e054ae7d

| Changes | Finds | What passed | Not tried |
|---|---|---|---|
| Paths: 3910, 3911 and 3985 to 3987 | The regression 3991, and bug 3997 | 554 rounds of moves beside walks, 416 lost renames and 126 exchanges out of reach | A late FORGET, old kernels and faults |
| Writes, unmounts and locks | Bugs 3995 and 3996 | 35,800 rounds of racing writes, 244 unmounts and 96 punches | The fixes of 3963, 3964 and 3967 only ran their own scripts. |
| Servers, edges and `restore` | The regression 3992, and bugs 3993 and 3994 | Rolling upgrades from 0.3.0 and 0.4.0 under load, and 4,161 saves beside random faults | Bug 3949 beside 0.3.0 |

The stage `reproducers` ran twice beside them, and once showed bug 3998. No tester or reviewer has seen the fixes of bugs 3991 to 3994.

### Leads without a script

- An `umount` just after a kill of the unmount hook usually gives `EBUSY` first, although the manual says that it waits.
- About 1% of the rounds of racing truncations stall for over 1 s, also on 0.4.0.
- By the code, an edge never removes `damaged/` after a wrong checksum, so old damage can make a much later recovery wait.

## Repeated tests at c0d5776e

All ran at load averages of 150 to 370. Above 80, the daemon's workers for each CPU are off, which hides some orders of requests.

| Tests | Failures |
|---|---|
| The stage `reproducers`, once | Bugs 3949 and 3985, and races in the scripts of 586 and 3860. The scripts of 271, 834, 3504 and 3505 exceeded their time limits, and are unchanged. |
| The stage `cluster`, four times | Bugs 3975 to 3977 |
| 4,672 runs of the threaded unit tests, and 2,023 of suspect cluster tests | None. The test of limit 537 saw one old time in 2 of 24 runs; two in one run would fail it. |
| About 1,690 runs of the scripts of writes, 310 of those of paths, and 273 of those of servers | Bugs 3931 and 3949 |

Six seeds of the kernel model outside those of `test.sh` failed on various builds. By their traces, three show limit 72, one limit 24, and one bug 3990.
Seed 2000008800441 shows limit 386, where the model returns the error instead of a short count.

## Storage and tools, at 99e0b8ff

A developer (a model) ran these.

| Check | Result |
|---|---|
| The testers' original scripts: 21 for the 20 bugs of storage, and 14 for the 12 bugs of the tools | All passed, in one run each. |
| One flipped bit in another block on each of five replicas, and then `fsck` | Both files were right, and no replica was discarded. |
| A build of GoogleTest and its samples, with 8 random bits flipped in the tables and blob files of one of three servers, which led during the build; 3 runs | Another mount read the same tree, and objects and programs equal to a local build's, also with that server as the leader afterwards. `fsck` was clean after the repairs. |
| 8 rounds of write errors and a hang of 12 or 25 s on ext4 disks of 400 MB, beside a writer; a further run of write errors on one disk | No `ENOSPC`. In each run one disk lost 43 MiB, the size of the ballast. After the second run, `e2fsck` freed an inode with those blocks. That leak is the likely cause of the earlier `ENOSPC`. |

## Three leads that are no bugs

An independent tester (a model) reported them, and a developer (a model) checked them.

| Lead | Result |
|---|---|
| `ENOSPC` took 11 s beside a paused writer | Reproduced: 11.0 and 12.0 s, against 0.05 s without the pause. Each request skips that writer after 5 s, but `wait_for_space` fails a call only at its second refusal, which follows the commit of the mount's deletions. The manual now gives the sum. |
| Servers and edges abort with `EMFILE` | The tester lowered `RLIMIT_NOFILE` of running nodes to at most the number of their open descriptors. A node that cannot open its log stops as in a crash, and systemd restarts it. Connections cannot cause that, because they leave a quarter of the limit to files (`test_descriptor_limit.py`). It was read from the logs and the code, and not run again. |
| 150 to 190 MiB were accepted after one of three servers had restarted on a full disk | Reproduced twice. Another program had also taken the released ballast, so the server waited in its start. Like a stopped server, it then sets no limit, and the other two committed everything: `flush` succeeded, and the saved files were intact. With two or three full disks, or if the released ballast was still free, nothing was accepted (6 cases). Saves would wait, without a loss, if a second server failed before the first had space. |

## New seeds of the cluster simulator

20,000 new seeds of `simulate` ran on several builds that have the fix of bug 3448: 16,000 plain ones, 2,000 with suspends and 2,000 with snapshots. Two failed, by
bug 3453 and by a remainder of the checker's bug 3361. Seed 3442517, from an earlier run, showed bug 3446.

20,000 further seeds ran at 37811307: 16,000 plain ones from 38000000, 2,000 with suspends from 938000000 and 2,000 with snapshots from 1038000000. One failed, by the checker's bug 3886.
2,000 plain ones from 38100000 passed with the fixes of bugs 3890 to 3892.

## Runs of test.sh

| Commit | Result |
|---|---|
| 061c2cc6 | No pass. The stage `sync` waited for two dead mounts of another program (limit 117), and a test hung until its partition was healed by hand (the cost of bug 3004). The script of bug 3327 passed unexpectedly. |
| 003011f8 | 2 failures among 6,345 tests, in 1,440 s with partly finished builds: the script of bug 593, which the fix of 3036 had reopened, and seed 1802 of the kernel model, for which the fix of 3313 was undone. |
| b302bd6f | Only some stages. `build`, `unit` and the linters passed. `reproducers` failed in one script, which is now bug 3336. `cluster` failed in one test, whose expected failure for bug 500 had been removed too early. |
| 395c1682 | 1 failure in 1,687 s from a cold start: the script of bug 3007 lost a record (bug 3500 or 3507). |
| 93734751 | 1 failure among 6,512 tests, in 1,647 s: ThreadSanitizer reported the first use of the default logger by two threads of a test. Each test program now creates it first. |
| e7cdb694 | Passed: 6,509 tests and 72 expected failures, in 1,401 s with partly finished builds. |
| e7cdb694 with `review-fixes` | 1 failure, in 1,494 s: the script of bug 3007 lost a record with `--32-bit` (bug 3507). |
| 06ec6cb6 | 1 failure, in 1,710 s from a cold start: the script of limit 102 passed, by a race in that script. |
| 99e0b8ff, beside other loads | Only some stages. `reproducers` failed in the same way, and passed with the corrected script. `cluster` failed one count of the kernel's inodes while another program dropped the machine's caches, and passed with descriptors that keep them. Each of the 30 scripts with a strict expected failure then showed its bug in 12 of 12 runs. |
| 86901ae2 | 1 failure, in 1,665 s: a test did not find a table of the manual, whose header had changed. |
| 17154c9d | Two seeds of the comparison with ext4 gave `ESTALE`, through a part of the fix of bug 3624 that was then undone (bug 3626). Beside other loads, two scripts could not set up their cases: that of bug 337 got no mount on shard 1, and that of bug 3061 no compaction. Both now repeat that step. |
| 27995f1e | 1 failure, in 1,498 s with partly finished builds: a secret attribute was read once (bug 3626). |
| 37811307 | Passed, in 1,700 s from a cold start. |
| 9ce71d4f | Passed: 6,828 tests and 70 expected failures, in 2,346 s beside other builds. |
| 8e6d60a2 | Cancelled during `tidy`, for the fix of bug 3902. |
| 0a32b53d | Passed: 6,916 tests and 73 expected failures, in 1,735 s with nearly finished builds. |
| c0d5776e | 1 failure, in 2,188 s from a cold start: the script of bug 3334 gave one `ESTALE` (probably bug 3910). |
| 0fa0c1b2 | Passed: 6,976 tests and 75 expected failures, in 1,614 s with partly finished builds. |
| faa42384 | Passed: 6,996 tests and 79 expected failures, in 1,232 s with finished builds. |

The branch `release-0.4.0` (8d7ccda3) is not in this history, so its bugs 2400 and 2401 could not be compared with this code.

## What the fixes cost a build

The job unpacks Linux 6.1, builds `tinyconfig` three times, lists the tree and removes it, on a default local cluster. Each commit ran three times, alternately,
on an otherwise idle machine with 32 vCPUs of an AMD EPYC. The figures are the median seconds and their range.

| Phase | edc627d0 | 003011f8 |
|---|---|---|
| Unpack | 96.9 (88.3 to 102.1) | 97.9 (95.6 to 99.2) |
| Build | 39.2 (32.7 to 42.8) | 36.7 (35.8 to 37.8) |
| Total | 168.6 (142.7 to 169.6) | 159.8 (159.4 to 160.4) |
| Total over that on ext4 | 3.18 (2.85 to 3.18) | 3.15 (2.62 to 3.42) |

The differences are within the noise. The cluster has edges; bug 3004 records what `close` now costs without them.

Later comparisons, by the same method, show a cost. The host contended the slowest runs of 17154c9d and 8e6d60a2.

| Phase | edc627d0 | 17154c9d |
|---|---|---|
| Unpack | 86.9 (86.7 to 95.7) | 109.4 (104.8 to 132.5) |
| Build | 34.2 (33.4 to 34.3) | 37.0 (36.0 to 45.5) |
| Total | 145.9 (143.4 to 153.7) | 168.7 (166.3 to 206.1) |
| Total over that on ext4 | 2.80 (2.79 to 2.99) | 3.20 (3.13 to 3.86) |

| Phase | edc627d0 | 8e6d60a2 |
|---|---|---|
| Unpack | 93.6 (92.2 to 94.3) | 113.3 (108.1 to 152.0) |
| Build | 37.1 (32.0 to 37.2) | 37.1 (35.7 to 38.4) |
| Total | 153.8 (148.6 to 157.7) | 175.6 (171.2 to 210.7) |
| Total over that on ext4 | 2.94 (2.91 to 3.10) | 3.45 (3.29 to 3.81) |

At 8e6d60a2, unpacking takes 21% longer, and the whole job 14%. No profile shows which fix costs that.
