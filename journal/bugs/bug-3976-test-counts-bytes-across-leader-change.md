# Bug 3976: a test counts downloads across a change of the leader

Status: fixed. The test was wrong.

Found by a developer (a model), in the stage `cluster` at a load average of about 300.

## Symptom

In `test_records_are_shared_in_an_office_and_survive_a_restart`, the second mount downloaded as much as the first. Its workload did so in 9 of 24 runs.

## Cause

After a restart, a shard may elect another server, which hands over to the preferred leader 3 s later. The failed run's logs show two such handovers during the reads.
Only a leader's memory records which pages an office has (`PageEncoder`), so the new leader sent them all again. The data was right.

## Fix

The test waits with `admin status --wait` for the preferred leaders before its first read. Its limits and its workload are unchanged.

## Tests

The test passed 24 of 24 runs at the same load.

## Cost

None. Only a test changed.
