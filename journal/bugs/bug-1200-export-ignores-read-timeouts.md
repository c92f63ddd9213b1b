# Bug 1200: `admin export` succeeds after read timeouts

Status: fixed.

## Cause

Every failed read counted as another version of the file, and a failed path lookup was only logged. `export && discard` then destroyed
the only whole copy.

## Fix

`CommittedStateReader` runs both kinds of read. Only `ESTALE` proves a deleted or changed object. Any other error fails the command after it
has written what it got. Ending all reads at the first timeout was rejected, because the other shards' files would be missing.

## Tests

`tests/reproducers/operator/export_with_read_timeout_succeeds.py`.
