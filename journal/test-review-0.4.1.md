# Review of the tests that 0.4.1 changes

An independent reviewer (a model), which wrote none of the changes, read each change to an existing test, checker or reproducer between 0.4.0 (edc627d0)
and 76b55585. It compared the scripts of bugs 3001 to 3091 with the testers' originals. It ran nothing, so each verdict comes from the code.

## Weaker than before

| Commit | Test | Change | Verdict |
|---|---|---|---|
| e8315e42 | `HistoryChecker`, bug 3362 | `ENOSPC` is legal while a silent or expired writer has not committed its deletions. | The old rule was wrong: a shard skips such a writer. But the new one excuses two more cases. A writer counts as expired even if it expires after the refusal. The 5 s count from the event before the call, so a quiet period counts as a wait. |
| a34840be | `PageCacheRace.APreemptedExtensionZeroesNoDataOfAnotherMount` | The truncation may fail once with `EINTR`. | An exempted error. The thread's call is unknown, which the daemon now refuses. The repetition finds a confirmed size, so it may miss the race. The thread should have a call number and succeed. |
| a34840be | `polled_io_uring_append_overwrites.py` | It repeats an append after `ESTALE`, and requires each record exactly once. | The old test was right, and the error is a recorded cost of bug 3006. The check of the data is stricter. Only the script's timeout bounds the repetitions. |
| 76d06a33 | `IdleSession.DelaysNobodyAfterASuspend` | No call follows the suspend. | The old test required a held call, which was bug 3070. But with that call the writer now waits for the expiry, and no expected failure shows it. |

## As strict or stricter

| Commit | Test | Change | Verdict |
|---|---|---|---|
| e8315e42 | `InvariantMonitor`, bug 3360 | It permits `EIDRM`. | The old rule was wrong. The code is permitted only where `EACCES` is, and only for a request with `distinguishes_orphans`. The reference model is unchanged. |
| e8315e42 | `StoreDamager`, bug 3361 | The audit also waits for the repair of a leaving replica. | The old audit started `fsck` too early. It now checks more replicas within the same timeout. |
| a13ee4b0 | `Simulation` | A client that waits for the report of a lost server is no longer excused. | Stricter. |
| a13ee4b0 | `new_cluster_without_one_server_admits_no_mount.py` | It runs `declare-lost` before the mount. | The old expectation contradicted the documented wait for a server. The reported bug was the refusal after `declare-lost`, and the 30 s are unchanged. |
| a13ee4b0 | `test_settings.py` | It expects format version 5. | Equal. |
| 39edc22a | `test_mixed_releases.py` | The rolling upgrade also starts from 0.4.0. | Stricter. The new conditions are true for both releases. |
| 39edc22a | `make_stored_cluster.py` | The data of 0.4.0 has snapshots. | Stricter. The older archives are unchanged. |
| a34840be | `test_asynchronous_append_with_an_unknown_flag_fails_once` | An unreadable entry replaces the large buffer as the trigger. | The old trigger no longer hides the flag. The assertions are the same, and a new test requires that the old call succeeds. |
| a34840be | `PageCacheRace.AFillThatHasFollowedAMisplacedAppendDoesNotShowTheNextOne` | The reader has the number of `read`. | It was written for a `read`, and its assertions are unchanged. |
| a34840be | `RecordingProcess` | Each `close` after a change is a save. | Stricter. |
| a34840be | `RecordingProcess` | A write of io_uring may fail with `EINTR` or `ESTALE`. | Only new seeds have such writes. The exemption is wider than the manual's, because it needs no resize by another mount. |
| a34840be | The model's `/proc` files | They show the frames of reads, writes and truncations. | They follow the kernel. Existing seeds make no additional random draw. |
| 5a7e213b | The model's threads | The successor of a killed thread has a later start time. | It follows the kernel. No assertion or seed changes, and a directed test covers an equal start time. |
| a34840be | Two truncation tests of the kernel model | They also run through io_uring. | The native cases are unchanged. |
| d61d9bf0 | `changes_through_io_uring_file_table_are_not_saved.py`, `linked_io_uring_append_overwrites_records.py` | Each has one more variant. | Stricter. |
| cd681906 | `RocksDbStoreTest.EraseAllResetsHasAppliedBatchUntilAReplicatedKeyIsWritten` | Deleted. | Its flag was the cause of bug 3202, and is gone. `RaftDamage.RetiredFiles*` and that bug's script test the new rule. |
| 76d06a33 | `IdleSession.ResumesByItselfAfterTheLongestSuspend` | It requires a session after 31 s without a call. | Needed, because the call would now open one itself. |
| 7fa9496c | `test_restore_refuses_bad_input_and_changes_nothing` | The refusal follows a start of the server. | The earlier refusal was part of bug 3303. The repetition must leave the map unchanged. |
| 9c9079eb | `SimulatedCluster` | It enables snapshots. | The existing tests keep their workload. |
| fcf29785 | `MountOptions.ErrorNamesTheOption` | It has two more invalid options. | Stricter. |
| 3ae7843f | `test.sh`, `conftest.py`, `test_reproducers.py` | They run the expected failures again. | Stricter. The state `linux-*` skips only new scripts that need another kernel. |
| 3ae7843f | The script of bug 393 | Its state is `race` instead of `open`. | It had missed its bug once under load. The script is unchanged, and the bug stays listed. |
| 3ae7843f | The scripts of bugs 3001 to 3091 | Two differ from the originals, by an unused import and a line break. | Equal. |

## Second review

Another independent reviewer (a model) read the changes from 76b55585 to 003011f8. It also ran nothing.

### Objections of the first review

| Objection | State |
|---|---|
| `HistoryChecker`, bug 3362 | Settled by 65018e6f. The expiry must precede the refusal, and the 5 s count from the call's start. Each case has a test. |
| `APreemptedExtensionZeroesNoDataOfAnotherMount` | Settled by f024135b. The truncation has its call number and must succeed, natively and through io_uring. |
| `polled_io_uring_append_overwrites.py` | Bounded by f024135b, to 50 repetitions of each record. `ESTALE` remains a cost of bug 3006. |
| `IdleSession.DelaysNobodyAfterASuspend` | The old schedule is the expected failure of bug 3280, which is open. |
| `RecordingProcess` | Narrowed by f024135b, but still wider than the manual. Any earlier write or truncation by another mount, or any earlier fault, permits the error. So it cannot detect bug 3333. |

### Weaker than before

| Commit | Test | Change | Verdict |
|---|---|---|---|
| 8bd7dca6 | `completed_submission_fails_later_read.py` | Only a comment. | Its trigger is gone: `lseek` no longer drops pages, so the script cannot show bug 577. It should drop them with the `mmap` of a direct descriptor. |
| 0011ccfc | `cut_office_stalls_unrelated_directory_renames.py` | The cut ends while `..` waits. | The old script was right, and the wait is a recorded cost of bug 3035. It is still a `race`, so it may fail, but it shows neither that wait nor the old `getcwd`. |
| 0011ccfc | `test_a_use_of_the_old_name_during_a_rename_keeps_the_mounts` | `statvfs` may give `EINTR`. | An exempted error, which the fix of bug 3036 causes. In exchange, a detached mount is no longer an expected failure. |
| 0011ccfc | `PageCacheRace.AnUnidentifiedCallIsRefusedBesideAMapping` | Deleted, one commit after it was added. | No reason is given. It was the last test of 0.4.0's preempted truncation with an unknown call. |
| a9fbba0e | `transient_compaction_error_blocks_all_replicas.py` | Deleted. No release had it. | Its set-up does race with a compaction. The unit test of bug 3329 covers one store, but not the restart of a shard. |

### As strict or stricter

| Commit | Test | Change | Verdict |
|---|---|---|---|
| c3e16230 | `test_discarded_epochs_fail_descriptors_and_mutations_until_recover` | The discard includes a write to the file, and an earlier process ends the partition. | The old test required bug 3051. A later child cannot start, because its `close` saves (bug 3004). All assertions remain. |
| 8bd7dca6 | `check_read_into_dropped_pages` | An `mmap` drops the pages. | `lseek` no longer does. The strict expected failure of bug 11 shows that the new trigger works. |
| 8bd7dca6 | `process_vm_writev_into_mapping_lost.py` | `--sparse` must pass, and `--remote` is the new `race`. | Stricter. |
| 8bd7dca6 | `conftest.py`, `support/io_uring.py` | A guest has fewer nodes by default, and each submission wakes a polling thread. | Neither affects an existing case. |
| 4dc96f0a | `AnExtensionZeroesNoDataWhileItsPageJobWaitsForAStarvedThread` | The truncation has its call number. | The thread stands for `ftruncate`. The timing and assertions are unchanged. |
| 4dc96f0a | `test_reproducers.py` | The state `guest` runs only in the stage `kernels`. | Those scripts ran nowhere before. That stage is not part of the default run, so CI does not check them. |
| 5ee25f83 | `AnAsynchronousWriteIntoAFilledLastPageChangesOnlyItsCount` | The writer's 300 ms delay begins at its admission. | A change of timing, which now forces the store between the admission and the copy. The test still asserts that order and the content. |
| 5ee25f83 | `EventOrder.APageJobStopsWaitingForATruncationWhenTheReservationEnds` | It calls `drop_pages`, and completes two kernel jobs. | It follows the code. The assertions are unchanged. |
| 5ee25f83 | The model's background requests and `/proc` files | Requests queue beyond `max_background`, which is 4 in every third seed. | It follows the kernel, and no rule is relaxed. But existing seeds now have other schedules. |
| 6312feb6 | `RandomDamage` | A restart beside a damaged file is a crash. | Stricter, with the same random draws. |
| caffcab5 | `RecordingClient`, `Simulation` | Suspends count as sessions, and no reference may expire after one. | Only new seeds suspend. |
| f024135b | `AFillOfAFileWithoutCachedWritersScansNoThreads` | It is skipped before Linux 6.6. | Its set-up is impossible there, because each mappable handle now uses the page cache. |
| f024135b, 5dab2726 | The scripts of bugs 3007 and 3012 | Each has one more variant. | Stricter. |
| 0011ccfc | `MountTable.OmitsTheNamesOfMountPointsInOtherFileSystems` | It expects paths instead of names. | Equal. |
| 7fbd406c | The scripts of bugs 3044, 3063 and 3065 | They were a `race`. | 84129c5e requires them to pass. |

### Source

The reviewer also read most of the changes of `src/`, and found bug 3340. Bugs 3222 and 3340 are open without a test that CI runs.

## Third review

A third independent reviewer (a model) read the changes from 003011f8 to b87f2d1a, and compared the new scripts with the testers' originals. It also ran nothing.

### Objections of the second review

| Objection | State |
|---|---|
| `cut_office_stalls_unrelated_directory_renames.py` | 8c4e077f requires the answer and the new path during the cut again. It is still a `race`. |
| `test_a_use_of_the_old_name_during_a_rename_keeps_the_mounts` | Settled by 8c4e077f. `statvfs` may no longer give `EINTR`. |
| `AnUnidentifiedCallIsRefusedBesideAMapping` | Settled by 4a22ac52, as `AnUnidentifiedExtensionZeroesNoDataOfAnotherMount`. |
| `transient_compaction_error_blocks_all_replicas.py` | Restored. A limit on the file size now keeps the earlier compaction from completing. |
| Bugs 3222 and 3340 have no test | Settled. Bug 3222 has two expected failures, and the script of bug 3340 must pass. |

### Weaker than before

| Commit | Test | Change | Verdict |
|---|---|---|---|
| d6d76c9d | The stage `kernels` | A guest has one CPU and an instruction clock, instead of eight CPUs and the host's clock. | A change of timing, for a defect of QEMU. No race between CPUs on Linux 6.1 or 6.12 is tested any more. Three scripts take a real-time priority to keep their queues full. |
| d6d76c9d | The same | Periodic write-back is off except in one test, and the cluster tests raise `min_ratio`. | The first prevents a false pass. The second removes the repeated write-backs of a new mount on Linux 6.12, which users get. |
| d6d76c9d | `test_sync_saves[relay]` | The guests no longer run it. | Justified: `auto` selects the relay on those kernels. |
| 5988555f | `direct_io_uring_writes_overwrite_each_other.py --fcntl` | A later write may give `ESTALE`. The script was an expected failure, and must now pass. | An exempted error, which is a recorded cost of bug 3221. Each successful write must still be in the file. |
| 499c9764 | `copy_from_damaged_leader_erases_intact_copies.py` | Unlike the original, it requires neither the rebuild nor the writes while server 2 is down. `rebuild_delay` is 10 s instead of 14 s. | Justified: the fix of bug 3446 makes the shard wait. The check of the data is unchanged. But a slow run without the fix passes too, so `RaftDamageDuringCopy` is the reliable test. |
| d3f88d4e | `replacement_erases_replicas_before_repair.py` | It has 120 files instead of the original's 1,000. | A smaller workload, which showed bug 3448 in only 1 of 2 runs. The original passed once with the fix. `VoterStaysUntilTheRemainingOnesAreRepaired` is deterministic. |

### As strict or stricter

| Commit | Test | Change | Verdict |
|---|---|---|---|
| Several | The scripts of bugs 595, 1001, 3019, 3026, 3041, 3052, 3053, 3075, 3076, 3079, 3086, 3087, 3309, 3310, 3332 and 3334 | They were `open` or a `race`, and must now pass. | Stricter. The scripts are unchanged. |
| 6d794e36, b302bd6f | The scripts of bugs 3037, 3313 and 3325 | Two became expected failures, and one permitted `ESTALE`. | Equal, because later commits have undone all three changes. |
| d2586648 | `AnAsynchronousWriteBeyondTheOverdraftChangesOnlyItsCount` | It is enabled, and frees space after two minutes. | Stricter than a disabled test. It accepts the wait that is a recorded cost of bug 651. |
| d2586648 | `check_store_to_each_part` | It also stores to the parts that precede the returned count. | Equal. Its assertion counts one store for each part. |
| 1ad8588d | `TheFirstPageFaultDoesNotShowAMisplacedAppend` | It is an expected failure instead of disabled. | Stricter. |
| 499c9764 | `VerificationFindsDamageInTheManifest` | Two tests replace it. | Stricter. The manifest must be restored exactly, and a missing one still needs a replacement. |
| 4cbae0dd | `test_the_watchdog_needs_no_process_for_each_dirty_file` | It selects the watchdog by name. | Equal. The daemon has a second child. |
| 8c4e077f | `test_getdents_of_a_removed_directory_fails`, `parent_stays_old_beneath_unlistable_directory.py` | Their set-up is shared. | Equal. |
| Several | The kernel model, `FakeLedger`, `read_faults.cpp` and the support modules | They have new hooks, faults and methods. | Equal. No existing case uses them, and no seed makes another random draw. |
| Several | Five existing scripts, and `unreadable_store_metadata_stops_server.py` | They have more variants. | Stricter. The default cases are unchanged. |
| Several | The other scripts from testers | One differs from its original, by a line break. | Equal. |

### New tests that can pass without their case

| Test | Gap |
|---|---|
| `test_write_of_the_device_saves_dirty_pages` | `suppress(OSError)` also covers the `fsync`. If that fails, the daemon is not killed, and the `close` saves the page. |
| `mount_status_calls_damaged_replica_healthy.py` | It only compares two reports, which the same code now filters. It passes if both call the damaged replicas healthy. |
| `cut_reader_delays_writer.py`, `hard_link_in_cut_office_blocks_writer.py --descriptor` | Each is a `race` although it forces its schedule, so CI would not notice a fix. |

### Results that depend on timing

No new `open` script needs a race to show its bug. These `fixed` scripts can fail on a slow machine without a defect:

| Script | Limit |
|---|---|
| `unreadable_store_metadata_stops_server.py` | 20 s for the retries of a read, the retirement and a new copy. |
| `copy_from_damaged_leader_erases_intact_copies.py` | 25 s from the start of server 2 to the end of the read, and 20 s for a write of 60 MiB. |
| `lagging_follower_stalls_repair.py` | 30 s for the repairs of 4 MiB, beside a copy of 70 MiB. |
| `status_wait_never_ends_beside_old_repair.py` | 25 s for `--wait`. |

The scripts of bugs 595, 702, 3052, 3053, 3332 and 3334 run random schedules, so a failure of one is a defect even if it does not repeat.

### Source

The reviewer also read the changes of `src/` since 395c1682, and found no break of the rolling upgrade. It suspects these defects, and has reproduced none:

- A mount forgets the revocations that an earlier mount has stored in a subdirectory `remount-N`.
- Deferred write-backs have no memory limit, and a recall discards even those that the append cannot have reached.
- An edge deletes a retired log that could still be restored, if the replacement is damaged too.
- The link `retired-log` outlives a rollback to 0.4.0, so a later start can replace a replica's current log.
- A new `IDENTITY` or `FORMAT` ends the status of a store as a reference.

## Fourth review

A fourth independent reviewer (a model) read the changes from b87f2d1a to e7cdb694. It also ran nothing.

### Objections of the third review

| Objection | State |
|---|---|
| `test_write_of_the_device_saves_dirty_pages` | Settled by b796b92d. Only the last `close` may fail. |
| `mount_status_calls_damaged_replica_healthy.py` | Settled by 27ed7c91. Both reports must list no healthy server. |
| `cut_reader_delays_writer.py`, `hard_link_in_cut_office_blocks_writer.py --descriptor` | Settled by ed6016d6. Both are `open`. |

### Weaker than before

| Commit | Test | Change | Verdict |
|---|---|---|---|
| 6d7f115a | `unreadable_store_metadata_stops_server.py`, `copy_from_damaged_leader_erases_intact_copies.py` | The timeouts are 50 s instead of 20 s, 60 s instead of 20 s, and 40 s instead of 10 s. | A change of limits, which the third review had found too short for a slow machine. Justified: the bugs were a stopped server and lost data, and those checks are unchanged. |
| 3c28765f | `harness.py`, `support/cluster.py` | In a guest, `min_ratio` is also raised for the reproducers, for mounts without a block device and after each `up`. | A change of workload. Justified for tests that pause the daemon during a store. But these clusters no longer meet the throttling that users of those kernels get on a new mount. |
| 30a932bc | `lost_lock_holder_reads_cached_pages.py` | It is a `race` instead of `open`. | Justified: the fix leaves only a race, and the new variant `--later` must pass. |
| 2cda91fd | `test_daemon_process.py` | The process `sync-relay` need not exit with the daemon. | Justified: it must stay until the unmount. These tests do not check that it exits then. |

### As strict or stricter

| Commit | Test | Change | Verdict |
|---|---|---|---|
| 6d7f115a | `StoreDamager::check_repairs` | It skips a removed replica only while a destination of its shard is down. | Stricter. The audit waits for more repairs within the same timeout. |
| 30a932bc | `AnAppendWhoseSizeIsUnreadableLeavesNoFalseEndOfFile` | The size must exceed 1 GiB instead of 2 bytes. | Stricter. Writable files have two new tests, of which one is the expected failure of bug 3482. |
| 3d9575b1 | `SharesOnlyRevocationsWithLaterMountsOfItsMountPoint` | It also checks the shared file, and `EBUSY` beside a starting mount. | Stricter. |
| e274a18b | `test_umount_of_a_committed_mount_waits_for_no_statfs` | It waits for the daemon's exit. | Stricter. |
| 2cda91fd | `support/io_uring.py` and three scripts | They take the position of the completion tail from the kernel. | Equal. |
| Several | `test_each_chown_reaches_the_other_kernel`, `integrity_test.cpp`, `first_store_saves_misplaced_append.py` | Each has one more case. The script's mapping now has `MADV_RANDOM` in all variants. | Stricter, except that the old variants no longer fault with read-ahead. |
| Several | `cmake/targets.cmake`, `run_on_kernel.sh`, `RecordingKernel` | They create the logger before any thread, print hung tasks and record a range. | Equal. No report of a sanitizer is suppressed. |

### New tests that can pass without their case

| Test | Gap |
|---|---|
| `status_of_revoked_mount_blames_servers.py` | It only forbids two phrases. It passes if `status` prints nothing, or never names the revocation. |
| `RetiredLogDoesNotReplaceACompleteOne` | Its `is_log_complete` always returns true, so it does not test the server's condition. |
| `fsck_misses_damage_of_replaced_store.py` | It does not check that the store was replaced during the `fsck`. |
| `stores_to_unread_pages_during_punch_lost.py` | It ignores each punch of 2 s or more, and does not require that any load has shown the hole. |
| `ancestor_outage_makes_append_exceed_size_limit.py` | It accepts any append that takes over 3 s. |
| The scripts of bugs 3504 and 3505 | Each is a `race` although it needs none, so CI would not notice a fix. |

### Results that depend on timing

No new `open` script needs a race to show its bug. `cut_reader_delays_writer.py` misses it only if the mount becomes idle between its read and the cut, which takes a stall of
a quarter of the lease. These `fixed` scripts can fail on a slow machine:

| Script | Limit |
|---|---|
| `crash_after_remount_is_not_reported.py` | It reads the status once, 8 s after the mount, and a lease of 4 s must have expired by then. |
| `mount_status_calls_damaged_replica_healthy.py` | It reads each report once, 3 s after the `fsck`. |
| `status_follows_missed_server.py` | It reads the status once, just after the start of the servers. |
| `ancestor_outage_makes_append_exceed_size_limit.py` | 16 s for an append, with a lease of 4 s. |
| `stores_to_unread_pages_during_punch_lost.py` | It runs a random race for 10 s, and bug 9 is only partly fixed. A failure is a lost store even if it does not repeat. |

### Source

The reviewer also read the changes of `src/`, and found no break of the rolling upgrade. It suspects these defects, and has reproduced none:

- A replacement log with only a hard state counts as complete, so a second start can abandon a retired log that is readable again.
- A leader with a stalled disk can hand over to a store that 0.4.0 has repaired, while a reference lags only briefly.
- A write-back can be merged into a deferred one of an earlier append, which may already be applied.
- Two daemons of one mount point can overwrite each other's stored revocations.
- A `umount` from outside the daemon's PID namespace can stop waiting for its save beside an unrelated `umount -l`.

Commit 99e0b8ff has its proposals for four scripts, and the fix of the first defect.

## Fifth review

A developer (a model) read the changes from 06ec6cb6 to 86901ae2, except its own 5713af50. It wrote none of them, and ran nothing for this review.

### Objections of the fourth review

| Objection | State |
|---|---|
| `status_of_revoked_mount_blames_servers.py` | Settled by 99e0b8ff. The report must name the revocation. |
| `RetiredLogDoesNotReplaceACompleteOne` | Unchanged, but `tests/raft/raft_log_test.cpp` tests the server's condition alone. |
| The three scripts that read a status once | They poll since 99e0b8ff; see below. |
| `fsck_misses_damage_of_replaced_store.py`, `stores_to_unread_pages_during_punch_lost.py`, `ancestor_outage_makes_append_exceed_size_limit.py`, and the scripts of bugs 3504 and 3505 | Unchanged. |

### Weaker than before

| Commit | Test | Change | Verdict |
|---|---|---|---|
| 8553e1d9 | `indirect_holders_of_lost_lock_write.py` | The case `orphan_of_other_session` has a live session leader. Its old steps must succeed only before the open, as `earlier_daemon`. | The old case was right: an unrelated daemon that starts after the open now gets `EIO`. That false error is the recorded cost of bug 3521, whose daemon has the same entries in `/proc`. No test shows it. The four other new cases that must pass are stricter. |
| 7da92492 | `restore_after_edge_replacement_hangs.py --without-plan` | It kills both mounts before the copy starts. | A change of schedule, in an expected failure. Justified: a running daemon could end the recovery by chance, so the strict mark was wrong. The assertion and the case with a plan are unchanged. No test now starts a copy without a plan beside this script's running mounts. |
| 99e0b8ff | `mount_status_calls_damaged_replica_healthy.py`, `crash_after_remount_is_not_reported.py`, `status_follows_missed_server.py` | They poll for 30 s, instead of one read after 3 s, 8 s and 0 s. | A change of limits. Justified: each bug gave a permanent wrong report, and the expected values are unchanged. The third script still fails on a first report that names a wrong server. A late report now passes. |

### As strict or stricter

| Commit | Test | Change | Verdict |
|---|---|---|---|
| 0980eba6 | `test_kernel_forgets_files_that_another_mount_removed` | `O_PATH` descriptors keep the 50 inodes until they are counted. | Equal. The count must still fall by 50, and the descriptors are closed before the removal. As before, the kernel's own reclaim could satisfy that. |
| 197db4ce | `DamagedFileTest` | Its two cases of `FORMAT` are deleted. | They required bug 3687. `DamagedOrMissingFormatFileRetiresNothing` is stricter: the log and the store must survive. It flips one bit instead of overwriting the file, which fails the same checksum. |
| 715b37dd | `tests/promises` | The readers also try their own mount's trees. There is one more guard method, and a fifth of the cycles use three new ones. | Stricter for leaks, and each earlier read keeps its rules and its rate. Each earlier method gets 30% fewer cycles. The new reads may give any `ESTALE`, which is wider than bug 3406, so they cannot detect a false one. |
| 6ab01a3b | `SpilledEpochs.ReachTheServersAfterTheCut` | Its set-up is a fixture. | Equal, with the same steps and assertions. |
| c94485cf | `test_configured_metrics_address_must_be_free` | The mount point is a sibling of the state directory. | Equal. The old layout is now refused (bug 3646). |
| 0d81175b, cebaaea3 | The model's `/proc` files | The wait for a semaphore shows in `stack` instead of `wchan`. `statm` and a fault in the buffer are new. | They follow the kernel and the daemon. Only the scan for a waiting `umount` still reads `wchan`, and the model has no unmount. No rule of the checker changes, and the model makes no further random draw. |
| 0d81175b | Four scripts of unmounts, io_uring and `F_SETLEASE` | They have more variants. | The default cases are unchanged. `--refusal` ignores a broken lease, which stays the expected failure of bug 3468. |
| 8ff3431d, 58d53cab | `TrustCluster`, `FakeLedger`, the model's `FuseChannel` | They have new parameters and methods. | Equal. |
| Several | The scripts of bugs 3462, 3467, 3470, 3503, 3506, 3507, 3521, 3534, 3535 and 3544 | They were expected failures, and must now pass. | Stricter. Those of bugs 3467, 3503, 3506, 3507 and 3544 were races, so one pass is weak evidence, and one failure is a defect. |
| Several | `test.sh` | The stage `kernels_smoke` runs five of the guests' tests. | Equal. It runs only when it is named, so CI still checks no guest's test. |

### The changes of 5713af50

Another developer (a model) read them, and ran the first on Linux 6.1, where it failed as expected.

| Test | Change | Verdict |
|---|---|---|
| `test_another_descriptor_in_a_private_table_makes_no_holder` | Before Linux 6.9 it is a strict expected failure, instead of skipped. | Stricter there, and equal on later kernels. It accepts any `OSError`, not only the `EIO` of bug 368. |
| `AnAsynchronousWriteBeyondTheOverdraftChangesOnlyItsCount` | It also requires that the write still holds the lock of the inode (bug 651). | Stricter. Its steps and earlier assertions are unchanged. |

## Sixth review

An independent reviewer (a model) read the changes from 86901ae2 to 17154c9d, and compared the script of bug 3688 with the tester's original. It ran nothing.

### Weaker than before

| Commit | Test | Change | Verdict |
|---|---|---|---|
| 51a6ba32 | `healed_logs_of_old_release_stop_shard.py --mixed` | Only server 2 stays on 0.4.0. In the original, server 1 did too. | An easier case. Justified: both refilled logs were on servers of 0.4.0, which is bug 3058 in that release. By the code, that shard does not start until one of them is upgraded, and no expected failure shows it. |
| 51a6ba32 | The same script, in both variants | It accepts a leader in the log of any server, instead of server 0. | Justified: any server can win the election. As in the original, it does not read the saved files. |
| 78fd31cb | `AReadBesideTheFirstPageFaultDoesNotShowAMisplacedAppend` | The appending thread has the registers of `write`. | The assertions are unchanged, but it no longer covers an append without registers. The line came with the wait of reads, which 17154c9d has undone, so it can be removed. |
| 17154c9d | `AReadDoesNotShowAnAppendThatHasSleptThroughARecall` | It is an expected failure. It had to pass since 78fd31cb, which added it. | Justified: the fix is undone, and bug 3606 is open. It requires the exact wrong byte. |

### As strict or stricter

| Commit | Test | Change | Verdict |
|---|---|---|---|
| a7713ec5 | `indirect_holders_of_lost_lock_write.py` | `--ambiguous-mapping` must pass, and has four more cases. The other mount also takes an `fcntl` lock. | Stricter. No earlier case holds a lock that conflicts with the new one, and their steps and expected results are unchanged. |
| 45db354e, b8fddf22 | `open_reads_secret_deleted_while_closed.py` | It has the variant `--path-descriptor`, and creates a symlink for it. | Stricter. The default case does not use the symlink. |
| b2f8214a | `test_package_includes_the_known_issues_and_the_changelog` | It also requires `README.md`. | Stricter. |
| Several | `test_lost_lock_holders.py`, `page_cache_race_test.cpp`, `state_directory_test.cpp`, `recovery_test.cpp` | They have new tests. | No other existing test or fixture changes. |

### Tests that can pass without their case, or depend on the kernel

The reviewer of the source (a model) found these, and this review agrees.

| Test | Gap |
|---|---|
| `killed_last_process_of_namespace_hangs.py`, without `--watchdog-last` | Since the fix of bug 3643, the daemon restarts the killed `unmount-hook`. It is then not the last process of its namespace, so the script probably passes without the fix of bug 3684. It should send `SIGSTOP` to the daemon before it kills the children. |
| `open_reads_secret_deleted_while_closed.py` | It passes even if no reader races with the owner. It requires only one cycle, and accepts any error of a reader. |
| `chown_of_listed_fifos_waits_for_watcher.py` | It is `fixed` and does not check the kernel release. By the entry of bug 3622, it fails before Linux 6.18. |

### Results that depend on timing

The only new `open` script, `lazy_umount_waits_for_stopped_daemon.py`, needs no race. These new `fixed` scripts can fail in only some runs:

| Script | Limit |
|---|---|
| `open_passes_closed_ancestor_after_acl_error.py` | It runs a random race, whose last two causes were not traced. It failed in 1 of 96 runs before the last change, so the 120 passes since then are weak evidence. |
| `owner_gets_estale_for_replaced_file.py` | It permits no error in 25 s of a random race, while two reasons for a restart still give `ESTALE` (bug 72). |
| `open_reads_secret_deleted_while_closed.py`, `getxattr_reads_value_set_while_closed.py`, `appends_take_overdraft_of_mapped_stores.py` | Each runs a random race for 10 or 15 s. A failure is a defect even if it does not repeat. |
| `concurrent_punches_hang.py` | The first of 64 concurrent punches, of 320 MiB in all, must return within 10 s. |
| `refused_writers_delay_enospc.py` | 5 s for each of 20 writes, beside four processes that repeat a refused call without a delay. |

## After 17154c9d

A reviewer (a model) read these changes.

| Test | Change | Result |
|---|---|---|
| The scripts of bugs 337 and 3061 | They repeat a setup step: a mount's start, and a round of overwrites | As strict. The first choice of home shards in 337's script still has no repetition. |
| `open_passes_closed_ancestor_after_acl_error.py` | `fixed` became `race`, for bug 3626 | Weaker, and justified. Its variant `--remote` and the script of attribute reads became races later, without a review. |

## Review of the tests after 37811307

A reviewer (a model), which wrote none of the changes, read each change to an existing test, checker or expected failure between 37811307 and 96d0fb37.
It ran nothing, so each verdict comes from the code.

### Weaker than before

| Commit | Test | Change | Verdict |
|---|---|---|---|
| df05c8c4 | `HistoryChecker`, bug 3886 | `ENOSPC` is also legal by the usage just before a release that the call's own session made after the call had started. | The old rule was wrong, because the two calls overlap. The exemption needs a strictly later release of the same session, and a new test checks both orders. It is slightly too wide: another session's unreleased bytes can count both in that earlier usage and in `count_unreleased_bytes`. |
| a7b3458d | `waiting_calls_reach_protected_objects.py` | Nine reads of a readable object may give `ENODATA`. | The old test rejected a right answer, and the secret still fails it. But those cases now pass even if no call waits, so a broken setup goes unnoticed. The script should require that one of them waits. |
| 2e164364 | `old_repair_stays_wrong_after_upgrade.py --copied` | Unchanged, but the servers now replace the copy by themselves. | It races with that replacement, so it can pass without the operator's step. Bug 3880 cites it as the test of that step. |

### As strict or stricter

| Commit | Test | Change | Verdict |
|---|---|---|---|
| 2e164364 | `RaftDamage.CopyOfAStoreWithAnOldRepairIsReplaced` | `RaftDamageWithWrongCopy.*` replaces the expected failure. | Stricter: six positions, and the counts of replacements and terms. A new expected failure shows one of the five cases of bug 3880. |
| 2e164364 | `MemoryKeyValueStore` | It stores the new mark. | Equal. |
| dfcfe6e0 | `test_a_command_for_the_copy_does_not_reach_the_original` | It also runs with a damaged map. | Stricter. |
| c2e3b59a | `PageCacheRace.AReadDoesNotShowAnAppendThatHasSleptThroughARecall` | The expected failure must pass. | Stricter. |
| c2e3b59a | `read_shows_stalled_append.py` | The first read has its own thread, and may wait. | Each of the three reads must still return the record within 30 s. The wait is a recorded cost. |
| c2e3b59a | `stalled_append_is_split.py`, `stalled_append_erases_mapped_store.py` | They must pass, and the first has one more variant. | Stricter. The second passes by an error of `fsync`, which it accepted before. |
| c2e3b59a, ff5b04a3 | The model's threads and `/proc` files | They show the frame of `lseek`, and abort at a read of `wchan`. | Stricter. No seed changes. |
| ff5b04a3 | `concurrent_syncfs_hides_discard.py` | Two more variants. Each call must return, and the directories must be gone. | Stricter. Only the new variants omit the wait for `status`. |
| ff5b04a3 | `killed_last_process_of_namespace_hangs.py` | It stops the daemon, omits the unmount hook and checks which process is last. | Stricter for its bug: by its journal file, the old script passed without the fix. No script now kills a daemon with a hook in its own namespace. |
| ff5b04a3 | `umount_with_sync_ignore_loses_store.py` | The expected failure must pass, and the daemon must exit. | Stricter. |
| ff5b04a3 | `killed_unmount_hook_is_not_restarted.py` | It uses a shared helper. | Equal. |
| a7b3458d | The three scripts of bug 3626 | They must pass. | Stricter. The scripts are unchanged. |
| 2e164364, a7b3458d | `status_wait_never_ends_beside_old_repair.py`, `open_reads_secret_deleted_while_closed.py`, `owner_gets_estale_for_replaced_file.py` | Each has one more variant. | The old variants are unchanged. |
| 8b6f23bb | `test.sh` | It runs `kernels_smoke` by default. | Stricter. |
| 8fd79838 | `make_large_acl` | The number of users is a parameter. | Equal. Its default is the old value. |
| aaaf4d98, 5e11f476 | `memory_limit_marks_file_as_deleted.py` | A fix changed it, and was undone. | Equal. The script and its expected failure are as before. |

### New tests

Each new test asserts something, and each new script is in `bugs.txt`.

| Test | Verdict |
|---|---|
| `zeroed_log_tail_and_damaged_store_lose_saved_file.py` | It also passes if the shard never starts, although the fix of bug 3885 starts it. `LogWithoutAStoreBesideATruncatedLogIsPassedOn` requires that start. |
| `RaftDamageWithWrongCopy.*` | None crashes the reference during the first replacement. `CopyPrecedesTheOldRepairAndOverwritesNoReference` ends with a reference that cannot catch up, and does not assert that. |
| `LogWithoutAStoreBesideAnEmptyDiskIsPassedOn` | It passes without the fix, as the bug's file says. |
| `prefetch_beside_lost_lock_stalls_mount.py`, `concurrent_changes_beside_lost_lock_give_eio.py` | They are the likeliest to fail now and then. Both depend on the 10 s of a probe, the second with 400 threads, beside 35 other scripts. |
| `kernels_smoke` | It downloads QEMU and two kernels with `apt-get`, and `test.sh` updates the package lists only if a package is missing. Bug 3471 once hung a mount in about 300 such clusters. |

Step 6 requires an expected failure and an entry in the README for each open bug. The remainders in the files of bugs 3626 (exposed data), 3900 and 3901 (lost data) have neither.
Bugs 3465, 3466 and 3644 keep their expected failures, but have left the README without a fix.

## Review of the tests of mounts, path walks and appends

An independent reviewer (a model), which wrote none of the changes, read each change to an existing test, checker or expected failure in cba5b863 and up to 96d0fb37.
It ran nothing, so each verdict comes from the code.

### Weaker than before

| Commit | Test | Change | Verdict |
|---|---|---|---|
| cba5b863 | `getxattr_reads_value_set_while_closed.py`, `open_passes_closed_ancestor_after_acl_error.py --remote` | `fixed` became `race`. | Not justified. The first had failed once, with no known cause and no attempt at a fix. The second had never failed. No strict test of bug 3624 remained. 1755fa14 restores both. |
| a7b3458d | `waiting_calls_reach_protected_objects.py` | Nine reads of a readable object may give `ENODATA`. | That answer is right for a call that has not waited. But nothing checks that the call returned early, or that any of the nine waited, so all can pass without their race. A secret still fails. |
| df05c8c4 | `HistoryChecker`, bug 3886 | `ENOSPC` is also legal by the usage before a release that the same session made during the call. | The old rule was wrong for overlapping calls. The exemption is narrow, and a test checks both orders. |
| ff5b04a3 | `killed_last_process_of_namespace_hangs.py` | The daemon is stopped, and has no unmount hook. The script requires that one process remains in the namespace. | Stricter for bug 3684, which the old version could not show. It no longer covers the exit of a namespace with a hook, which is the default. |

### As strict or stricter

| Commit | Test | Change | Verdict |
|---|---|---|---|
| 1755fa14, c2e3b59a, ff5b04a3 | `bugs.txt` | The scripts of bugs 3606, 3608, 3609, 3626 and 3660 must pass. | Stricter. That of 3608 accepts an error of `fsync`, as it did before. |
| c2e3b59a | `read_shows_stalled_append.py` | Its first and last reads run in threads, and may wait. | The three results are unchanged. The first read may now wait, which is the recorded cost of bug 3606. |
| c2e3b59a | `PageCacheRace.AReadDoesNotShowAnAppendThatHasSleptThroughARecall` | An expected failure became an assertion. | Stricter. |
| c2e3b59a | The kernel model | `lseek` has a stack frame. A read of `wchan` aborts. | Stricter. |
| ff5b04a3 | `concurrent_syncfs_hides_discard.py` | Each call must return, and the discard is checked on the other mount. | Stricter. Only the two new variants skip `status`. |
| ff5b04a3 | `umount_with_sync_ignore_loses_store.py` | The daemon must also exit. | Stricter. |
| ff5b04a3 | `killed_unmount_hook_is_not_restarted.py` | It uses a shared function. | Equal. |
| aaaf4d98, 5e11f476 | `memory_limit_marks_file_as_deleted.py` | The change was undone with its fix. | Equal. |
| 2e164364 | `RaftDamage.CopyOfAStoreWithAnOldRepairIsReplaced` | Six permutations replace it, and must pass. The remainder is the expected failure of bug 3880. | Stricter. |
| several | `stalled_append_is_split.py`, `open_reads_secret_deleted_while_closed.py`, `owner_gets_estale_for_replaced_file.py`, `old_repair_stays_wrong_after_upgrade.py`, `status_wait_never_ends_beside_old_repair.py`, `test_backup_copy.py`, `make_large_acl`, `MemoryKeyValueStore` | New variants or parameters. | The existing cases are unchanged. |

### New tests

Each new test of mounts asserts a result. The new tests of servers and edges were not all read.

| Test | Concern |
|---|---|
| `kernels_smoke` in `test.sh` | Its guests run with `SCHED_IDLE` beside two other stages, with a timeout in wall time. They can fail on a busy machine. |
| `prefetch_beside_lost_lock_stalls_mount.py` | Its limits of 10 s and 150 threads depend on the load. It counts threads once, after the calls, and so can miss the peak. |
| `concurrent_changes_beside_lost_lock_give_eio.py` | 400 threads share probes whose timeout of 10 s gives `EIO`. It can fail under load. |
| `remount_removes_unmount_hook.py --busy` | A restart of the hook is only printed, and the store decides. That is sufficient. |
| `direct_append_gives_eintr.py` | It checks only errors. It reads no record, and does not check that the other appender and the follower still run. No mapping stores. |
| `foreign_descriptor_passes_closed_ancestor.py`, `refused_lookup_detaches_file_mount.py`, `rename_of_replaced_directory_gives_enoent.py` | They pass if the race does not occur. The second only prints the result of `stat`. |
| The three scripts of bug 3626 | They are races that must pass, while the journal names a remaining window. They can fail rarely. |
| `ExtensionsBeyondTheGrantAndTheCreditSucceedAfterAnOutageOfAllServers` | It accepts `ENOSPC` for each call, so a change of the error to that would look like a fix. |

The journal names remainders of bugs 3626, 3806, 3821 and 3840. This review saw no expected failure for them, and the README no longer lists bug 3626. Bugs 3465, 3466 and 3644 have moved from the README's open bugs to the limits. No fix was built for 3466.

## Review of the tests after 96d0fb37

A reviewer (a model), which wrote none of the changes, read each change to an existing test, checker or expected failure between 96d0fb37 and 8e6d60a2, and compared it with 37811307.
It ran nothing, so each verdict comes from the code. No test was removed, and no state in `bugs.txt` became weaker.

| Commit | Test | Change | Verdict |
|---|---|---|---|
| a2c718db | `HistoryChecker`, bug 3886 | The larger of the two exemptions for `ENOSPC` counts, instead of their sum. | Stricter than at 96d0fb37. It is weaker than at 37811307 only for a release that overlaps the call, where the old rule was wrong. No test covers the maximum, which can reject a legal refusal if the two amounts are disjoint. |
| 319d4b59 | `waiting_calls_reach_protected_objects.py` | `ENODATA` fails again. A round is repeated, at most twice, if its only failures are `ENODATA` from reads of a readable object that returned during the partition. | As strict as at 37811307: one round must meet the old condition, and any other wrong result fails at once. The setup can still miss its trigger, and three misses fail. |
| a2c718db | `old_repair_stays_wrong_after_upgrade.py` | `--only-copies` is new, and the other variants are unchanged. | As strict as at 37811307. `--copied` still races with the automatic replacement, but the new variant needs the operator's step. It checks the blame only if 0.4.0 has blamed a replica, and its kept store is the one that the script has moved. |
| 770a3696 | `ExtensionsBeyondTheGrantAndTheCreditSucceedAfterAnOutageOfAllServers` | Each error counts for bug 1090, except `ENOSPC` after the outage. | Added after 37811307. Stricter for `ENOSPC` during the outage. Weaker than at 96d0fb37 for any third error, such as `EINTR`: it failed the test, and now counts as the expected failure. |
| 770a3696 | `prefetch_beside_lost_lock_stalls_mount.py` | It counts threads after `future.result()`. | Equal. The executor had already waited for that result. |
| a2c718db | `zeroed_log_tail_and_damaged_store_lose_saved_file.py` | The shard must start. | Stricter. |
| 0fd9537d | `direct_append_gives_eintr.py` | It also checks the content and order of the records. | Stricter. No variant stores to a mapping, so none covers that commit's refusal. |
| 388b51dc | `CopyPrecedesTheOldRepairAndOverwritesNoReference` | It has the expected failure of bug 3893. | Stricter. Its assertions remain. |
| 319d4b59 | The fixture `ClosedAncestor` | Root's threads have the number of `fchmodat`. | Added after 37811307. No assertion changes. The new expected failure covers only the first of the two cases of bug 3810. |
| 319d4b59, cd7b8840 | `local_rename_after_chmod_breaks_getcwd.py`, `rootless_overlay_gives_eacces_after_chmod.py` | Each has one more variant. | The old variants have the same assertions. |
| 3007b80c | `blocked_write_into_hole_delays_enospc.py` | `open` became `fixed`. | Stricter. The script is unchanged. |

## Review of the tests after c0d5776e

A reviewer (a model), which wrote none of the changes, read each change to an existing test. It ran nothing.

| Test | Change | Verdict |
|---|---|---|
| `getcwd_returns_old_path_after_racing_renames.py` | Its `chdir` precedes the race. After renames that block each other, it waits up to 3 s for the new path. | The setup was wrong. The wait is weaker, and limit 504 now covers more. Accepted because the former check remains as an expected failure, `--immediate`. |
| `stat_during_remote_exchange_gives_eintr.py` | No call overlaps two exchanges. | The test was wrong (limit 72), and is as strict. |
| `test_mappings.py`, bug 3977 | Two tests have their own cluster. | The same assertions. The recall was not traced, and they no longer cover mutations that wait for their commit. |
| The fixtures of bugs 3975 and 3976 | Waits in the setup | The setup was wrong. As strict. |
| The scripts of bugs 3545, 3609, 3647, 3840, 3841 and 3883, `closed_ancestor_test.cpp`, and the model's `rename` | Further cases | Equal or stricter |
