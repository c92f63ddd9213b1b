# Bug 397: a restricted mount misses an append after a `chmod` or rename

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

`sendfile` stopped at the old size indefinitely.

## Cause

The shard sends no committed size while the writer holds an access key on the file's path, because it cannot check
that path.

## Fix

The watcher then refreshes the file under a lease, which recalls those keys.

## What remains

If the key is an ancestor's (see bug 521), that first size arrives a few round trips after the writer's call. The recall cannot complete earlier, because it
waits for that call.

## Tests

`tests/reproducers/programs/restricted_reader_misses_append_after_chmod.py` passes.
