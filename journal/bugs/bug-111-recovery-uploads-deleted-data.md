# Bug 111: a recovery uploads deleted data from every edge

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

Readers waited 55 s with a lease of 3 s, for 40 MiB of deleted files over 20 Mbit/s.

## Cause

The limit that follows the rate of the link counted only the folded backlog, but edges return unfolded epochs.

## Fix

The stored backlog is limited to twice that limit, so three edges send about 9 s of the link, or 24 MiB on an
unmeasured one. Measuring the link for this limit was tried and dropped, because its padding was the only
upload of a workload of temporary files.

## Tests

`BacklogLimit.DeletedFilesDoNotDelayARecovery` failed on 0.2.0 and passed with the fix.
`tests/reproducers/sharing/recovery_uploads_deleted_data.py` showed the bug on 0.2.0 for the tester, and
passed in one run with the fix.

## Cost

On a slow or unmeasured link, batches leave earlier, so fewer temporary files are folded away. This is on the
path of a build.
