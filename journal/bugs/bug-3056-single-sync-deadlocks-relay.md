# Bug 3056: one `sync` deadlocks the relay on Linux 6.1

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On Linux 6.1, Debian 12's default, one plain `sync` deadlocks uninterruptibly. So do overlapping calls of `syncfs` or `umount`. No
fault.

## Cause

Each WRITE of the relay's page dirtied that page again, which takes its lock. A second sync holds that lock while it waits for the
write-back of a dirty page. Linux 6.1 sends eight WRITEs for one page, so the second one waited for a sync that waited for it.

## Fix

The device has two pages. Only the WRITE of a page's last sector counts, and it dirties the other page, which has no write in progress.
Both stay in memory, because the READ of an evicted page would lock it and queue behind the WRITE.

## Rejected

One page, dirtied only by its last WRITE. By the source, a synchronous migration of the page also locks it and waits for its write-back.

## Tests

`tests/reproducers/kernels/single_sync_deadlocks_relay.py`, and `test_concurrent_syncs_return` in `tests/cluster/test_sync_relay.py`.
Both need Linux 6.1 to show the bug.

## Cost

Two locked pages for each mount with the relay.
