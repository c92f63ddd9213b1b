# Bug 3688: logs that 0.4.0 has refilled still count as lost after the upgrade

Status: fixed. It is the part of bug 3058 that 0.4.0 has stored.

Found by an independent tester (a model).

## Symptom

On 0.4.0, two of three servers lose their logs one after the other, and each catches up. All servers stop and start with this release. The shard does not start,
because "a majority of its replicas has lost log entries", although all logs are complete. No data is lost.

## Cause

0.4.0 never clears `has_lost_entries`. The fix of bug 3058 clears it in `Recovery::check_log`, which the refusal precedes.

## Fix

`Recovery::has_lost_entries` ignores the flag in a hard state that has `is_complete`.

This hides no loss. In both releases only `RaftLog::mark_entries_lost` sets the flag, and it clears `is_complete` in the same record. Only `check_log` sets `is_complete`.
A hard state with both has therefore passed `check_log` since its last recorded loss, which is where this release clears the flag. New damage (bugs 3340, 3680 and 3685)
calls `mark_entries_lost` before the first status message, whatever the stored flags are.

The replies of 0.4.0 are corrected in the same way (bug 3884). But a server that still runs it counts its own flag and withholds its vote.
If the majority needs such a server, the shard starts once that server is upgraded. A stale flag also counts again if the log becomes incomplete, as on an old disk,
before this release has verified it once. Both statements come from reading the code.

Neither needs a fix. The first is a decision of 0.4.0's own process, and counting a withheld vote would be unsafe. In the second, the flag is true again, because that log has lost
entries. `find_data_loss` refuses only if that holds for a majority, or if no running store continues the log, and both exceed the fault limits.

## Tests

`RaftRecovery.MajorityWithCompleteLogsAndStaleLossFlagsElectsALeader` and `tests/reproducers/faults/healed_logs_of_old_release_stop_shard.py`, also with `--mixed`, fail without the fix.
The tester's `--mixed` left both refilled logs on servers of 0.4.0, which is bug 3058 in that release. It now upgrades one of them.

## Cost

None is known.
