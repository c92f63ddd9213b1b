# Checks of 0.4.0

These ran on one busy machine with Linux 7.3, before any change to the transport, the file data or the sharing protocol.

| Check | Result |
|---|---|
| The records of an independent tester (a model), on 12 builds up to 04a18353: 1,018,068 calls and 317 faults | No saved data was lost within the fault limits. It found bugs 1000 to 1002. Its checker caught 9 of 9 falsified records. The data was on tmpfs, so no power loss was tested. |
| pjdfstest, with the code of 8ad1864c | All 8,827 checks passed. |
| fsx for 180 s, read by a second mount | 195,859 and 194,013 operations without a mismatch. |
| A build of GoogleTest, during which the leader of shard 0 was killed | All 245 files were equal on a second mount, and `fsck` was clean. |

## Failures of the first run of test.sh, at 14a45412

| Test | Cause | Change |
|---|---|---|
| `test_lease_failover.py` | `SessionOpener` left its handler on the link that it passed on. A newer cluster map called it after its destruction. | The opener clears it. |
| `test_hot_recall_serves_every_waiter` | The holder now flushes after 2 s without a change, which was during the scenario's baseline. | The baseline starts first. Its latencies now include the holder's changes, so they are not comparable with earlier ones. |
| The scripts of bugs 673, 730 and 830 | The fix of bug 1110 removed the trigger of two. The third needs `previous_servers`. | Their setups changed, and their assertions did not. |
| `HotDirectory.CompetingExchangesBetweenTwoShardsAllComplete`, `ListingBesideWriter.LeasesTheListedFilesInBulk...`, `simulate_mounts` seed 6000000557 | Not traced. The seed's `EIO` resembles bug 24. The listing test fails for 8 of 30 other seeds. | None. They pass after later changes of leases and truncations, so another schedule can bring them back. |

## Leads without a script

- At 88455ab6, all servers were paused for one lease during the rename of a directory. One second after it returned, `..` of a descriptor on another mount gave the
  old parent, without an expiry. Two scripts did not repeat that.
- One read of a secret on its writer's own mount was probably a path walk that began before the `chmod`. That order was not recorded, and it did not recur.
- If all servers of shard 0 start with empty data directories, they form a new file system.
- One simulated takeover rose from 10 to 23 round trips with the changes of leases and prefetch.

## A second independent check, from 9a7171f8 to 2c9ef8db

A tester (a model) that had not written the code found no bug. Its own recorder logged the arguments, result and times of each call
on 3 or 4 mounts in two sites, mostly with a lease of 5 s. Up to three faults overlapped: a kill, a pause, a partition, or a restart with an empty, old or
damaged disk, within the fault limits. At the end it flushed, killed and restarted all nodes, read the results through a mount with an empty cache, and ran `fsck`.

| Promise | Check of the record |
|---|---|
| P1, P2 | The final state of each writer's tree is a prefix of its mutations that includes the last save. Each saved append appears once, in order. |
| P2, P4 | Each `stat`, listing and page matches a state during its call. Shared registers are linearizable. An exclusive create has one winner. |
| P3 | An unprivileged reader never gets a secret that was written after a `chmod` or `chown`. |
| Locks | No increment under `flock` or `fcntl` is lost. In one run, a shared SQLite database kept every commit. |
| Large files | Up to 24 MB equal a model after writes, direct writes, mapped stores, punches and truncations from alternating mounts. |
| Progress | Each caller continues, and all shards are healthy, within 100 s after the faults end. The maximum was 32 s, with a lease of 20 s. |

The checker caught 11 of 11 falsified records.

| Runs | Result |
|---|---|
| All 19, on 7 builds: 930,641 calls and 620 faults, of which 42 are restarts for an upgrade | No saved data was lost, and no answer was wrong. |
| Of those, 4 with packs (2c9ef8db): 94,596 calls and 77 faults | The same. One upgraded from 0.3.0 under load, and one added a server and replaced an edge. |
| Of those, 1 with `transport=io_uring` (ce6843f2): 29,354 calls and 23 faults | The same. |
| Of those, 2 that created 360 snapshots and deleted most | Each sampled snapshot was listed. Their content was not read. |
| Idle readers that were partitioned, paused or suspended during changes (9409dc73) | All 1,754 later answers were current. A writer waited at most 3.2 s for one idle reader, but up to 21 s to rename a directory or to change what that mount had created. |
| A file of 400 MiB, and then all five disks emptied, at most two at a time, each time after a healthy status (2c9ef8db) | The file was intact in both runs. |

These runs failed or reported an error:

| Report | Cause |
|---|---|
| 7 tree comparisons differed, and 3 gave `ENOENT` (9a7171f8) | The recorder compared trees that a second writer on the mount was still changing. It now waits for their end. |
| The first upgrade run stopped before its final read (94287990) | The recorder restarted nodes itself, so `cluster up` started them a second time. |
| `fsck` failed in 2 runs | It found damaged blocks after injected damage. A second `fsck` was clean, as the manual says. |
| 2 short writes, 1 discard, and 1 `EIO` in a locked increment | A killed daemon, a partitioned site without edges, and a partition beyond the lease. The last fits a lost lock, but was not traced. |

Not tested: P5 and a full file system, power loss (the data was on tmpfs), restricted credentials, more than 7 mounts, and any commit after 2c9ef8db.
The builds used clang with `-O1`.
