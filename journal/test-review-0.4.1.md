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
