# Bug 3951: `restore` refuses the copy of a server that was down when another one was added

Status: fixed.

Found by an independent tester (a model).

## Symptom

A plan with `--server 3 ADDRESS` fails on that directory with `the backup has no server_id=3`. A test plan without the option fails on the others.

## Cause

`restore` took the map of each data directory for the latest one.

## Fix

An id that a directory does not know gives a warning. The leader of shard 0 applies the plan to the latest map, and the outdated server learns that map.

## Tests

`tests/reproducers/operator/restore_refuses_server_that_missed_addition.py` fails without the fix.

## Cost

A mistyped id in a plan with `--replace` gives only that warning, on every directory. A test plan is still refused, because it then lacks an added server.
