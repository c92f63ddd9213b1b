# Bug 328: a long cut discards a large private mapping

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

The stores were discarded, with an error.

## Cause

The early write-back of bug 55 waited like any write: for room in the backlog, for a valid lease, and for the
download of a block that it covers in part. None of these arrives during a cut.

## Fix

Once a renewal is overdue, a write-back waits for none of them, so it has the whole cut to reach the edges. It
returns no data and no save, and recovery validates its epoch. Other changes of a reserved file skip the limit
of the backlog too, because they can block the write-back.

A write to a block that is not cached is sealed at once, and the block is dropped again. See
[bug 505](bug-505-cut-discards-store-to-evicted-block.md) for its space.

## Failed attempts

A paused daemon found its renewal overdue when it continued, and turned lost stores into a discarded epoch,
which also fails all open descriptors. A late timer now waits one more lease period.

## Tests

`tests/reproducers/mount/cut_discards_large_private_mapping.py` was an expected failure, and passes.
`MappingCut.AWriteBackNeedsNeitherTheLeaseNorItsEvictedBlock` and
`MappingCut.AReadSeesAWriteBackToAnEvictedBlockAfterAShortCut` fail with the fix disabled, and pass with it.

## Cost

During a cut the dirty pages need space in the state directory (bug 3086). A recall after the cut waits
for their upload.
