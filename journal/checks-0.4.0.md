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
