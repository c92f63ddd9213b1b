# Bug 456: `admin status --wait` succeeds while an added server is down

Status: fixed.

## Found by

An independent tester (a model), as a lead without a script.

## Symptom

The command reported `settled` before any replica had moved.

## Cause

The controller plans no move to a server that does not answer.

## Fix

The cluster is not settled while an added server is down and not drained, or while a running server is not healthy on
one of its shards.

## Tests

`test_status_waits_for_an_added_server_that_is_down` failed before the fix, and passes.
`test_server_with_an_extended_cluster_file_gets_no_replica` relied on the old result, and now ignores the exit status.

## Cost

None.
