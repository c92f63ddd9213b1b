# Bug 3059: fsck restarts damaged follower

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`fsck` restarts a damaged follower's server again and again, can stop the shard, and prints `clean`.

## Cause

`check_administrator` read the revocations through the reader that restarts the process, and `fsck` made the missing answer a warning.

## Fix

`read_stored_revocations` returns the damage as an error, which `fsck` reports as a defect of that replica. A report with a warning ends with
`incomplete` instead of `clean`. Its exit status stays 0, because scripts run `fsck` while a server is down.

## Tests

`tests/reproducers/core/fsck_restarts_damaged_follower.py`

## Cost

A script that expects the last line `clean` sees `incomplete` while a replica is unreadable. It was not measured.
