# Bug 3307: `admin status` calls a replaced server healthy, although its new machine has copied nothing

Status: open.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

`tests/reproducers/operator/status_calls_empty_replacement_healthy.py`

- **Symptom.** With the procedure of find 5 for servers, the shard is `healthy` in 10 of 10 polls, and the new machines' disks stay empty. The operator, who waits for
  `healthy` as the manual says, replaces a majority. The data is then only on the machines that are about to be erased. After the third move no mount starts (1 run).
- **Promises.** C5, M7, and the procedure behind D8 ("counts until `status` shows it as healthy").
- **Runs.** 1 of 1 so far. The control stops each old server, and passes.
- **Cause.** Peers keep their connections to the old machine, which answers. The new process's status requests arrive under the same `server_id`, but their replies go to the old one.
  `FollowerProgress::record_process_id` sees the two process ids alternate ten times a second, and reports nothing.
- **Fix.** When a peer's process id changes, reopen the connections to it. Count no member as healthy whose process id returns to an earlier one, and log that.

## Tests

`tests/reproducers/operator/status_calls_empty_replacement_healthy.py`
