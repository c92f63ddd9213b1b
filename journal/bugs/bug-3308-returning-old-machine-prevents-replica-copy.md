# Bug 3308: A replaced machine that boots again keeps its replacement from ever copying the shard

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A replaced machine booted again at its old IP address. Its replacement never finished copying the shard, and nothing logged a cause.

## Cause

Each status request of the old process reset the leader's `FollowerProgress`, which ended the transfer.

## Fix

An unknown process id still resets the follower, once. A known one becomes the current one only by an append reply. See also bug 3307.

## Tests

`tests/reproducers/core/returning_old_machine_prevents_replica_copy.py`.
`RaftHealth.ReplacedMachineIsReportedAndDoesNotRestartTheCopy`.

## Cost

None is known.
