# Bug 125: a store on a full file system is accepted and discarded

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

After a `pread` of a hole, a store there was lost, and the mount gave `EIO`.

## Cause

A plain read filled the page without space, and the store preceded its drop.

## Fix

That read fails with `ENOSPC` if the reader, or a process that opened the file with `O_RDWR`, has mapped
the page for writing. Other reads of holes succeed. If a store still precedes the drop, its write-back
gets space from an overdraft of 4 MiB per shard, out of the servers' reserve.

## Tests

`tests/reproducers/programs/known_store_on_full_file_system_discarded.py` passes, also with
`--new-mapping`. With `--read-only` it keeps the promise that the read succeeds as an expected failure.

## Cost

That `ENOSPC`. A shard can exceed its allowance by 4 MiB, which `fsck` accepts. `SpaceRequest` and
`SpaceReply` have one more field each. The overdraft needs format version 3.

## Failed attempts

Relying on the overdraft alone let every read succeed, but 100 concurrent readers outran it (bugs 518 and
519).

## What remains

That `ENOSPC`: `fuse_page_mkwrite` sends no request, so a page that can be read can also be changed.
Stores through newer mappings are discarded with an error once the overdraft is used.
