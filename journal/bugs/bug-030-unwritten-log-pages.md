# Bug 30: a restart takes unwritten log pages for durable

Status: fixed.

Found by a reviewer (a model) who read the code.

## Symptom

After a failed `fdatasync` and a restart, a node read records that were only in the page cache, and
marked them as durable.

## Cause

Linux marks the pages of a failed write-back as clean, so the sync at the next start skipped them.

## Fix

A start verifies the last segment again, and rewrites it before that sync. Earlier segments were
synced before their successor was created. Servers and edges share this code.

## Tests

`tests/cluster/test_server_disk.py` makes the sync fail on ext4 over a full backing store. It failed
on 0.2.0 and passes now.

## Cost

A start writes about 16 MiB at most for each log.
