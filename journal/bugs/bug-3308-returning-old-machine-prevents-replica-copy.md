# Bug 3308: A replaced machine that boots again keeps its replacement from ever copying the shard

Status: open.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

`tests/reproducers/core/returning_old_machine_prevents_replica_copy.py`

- **Symptom.** The shard stays `degraded`, with "copied 1.1 MiB" of 300 MiB after 30 s. No running member logs a cause.
- **Promises.** M2, M7, M10.
- **Trigger.** A dead server is replaced by the manual, under its host name. The old machine is repaired and boots at its old IP address, with its unit enabled. By the code, a
  changed address in the cluster file does the same.
- **Runs.** 2 of 2. The control passes.
- **Cause.** The old process receives nothing, but sends a status request every 100 ms. Each one makes `FollowerProgress::record_process_id` reset the follower, which ends the transfer.
- **Fix.** Accept a new process id only once that process has answered a message of the leader. Report the duplicate in the log and in `admin status`. This shares its cause with find 6.

## Tests

`tests/reproducers/core/returning_old_machine_prevents_replica_copy.py`
