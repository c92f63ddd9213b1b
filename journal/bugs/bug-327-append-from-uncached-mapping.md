# Bug 327: an append from an uncached mapping is split

Status: fixed.

Found by an independent tester (a model).

## Symptom

Another mount's append landed inside one `write`, which returned its full count.

## Cause

By the code, the download of the buffer's file does not count as progress, so the call looks stalled.

## Fix

A recall also waits while the appending thread downloads pages of another file. Any other stall gives a
short count; see [bug 64](bug-064-large-append-split.md).

## Tests

`tests/reproducers/mount/append_from_uncached_mapping_split.py` passes.

## Cost

Other mounts wait for that download, for up to 4 s per fill.
