# Bug 125: a store on a full file system is accepted and discarded

Status: fixed.

Found by an independent tester (a model).

## Symptom

After a `pread` of a hole, a store there was lost, and the mount gave `EIO`.

## Cause

A plain read filled the page without space, and the store preceded its drop.

## Fix

The read succeeds. If a store has preceded the drop, its write-back gets space from an overdraft of 4 MiB
per shard, out of the servers' reserve. Each refusal of space says whether half of that is left. Otherwise
the read fails with `ENOSPC`.

## Tests

`tests/reproducers/programs/known_store_on_full_file_system_discarded.py` passes, also with
`--new-mapping` and `--read-only`, which were expected failures.

## Cost

A shard can exceed its allowance by 4 MiB, which `fsck` accepts. `SpaceRequest` and `SpaceReply` have one
more field each. Before format version 3 there is no overdraft, so a cached read of a hole in a file that
is open with `O_RDWR` fails on a full file system.

## Failed attempts

Failing the read only if its page was mapped for writing missed newer mappings, and refused reads that are
promised to succeed.

## What remains

Stores to over 2 MiB of holes that were all read before the first of them was written back. They are
discarded with an error. This was not reproduced.
