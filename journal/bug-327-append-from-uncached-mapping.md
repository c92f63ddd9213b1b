# Bug 327: an append from an uncached mapping is split

Status: open.

Found by an independent tester (a model).

## Symptom

Another mount's append landed inside one `write`, which returned its full count.

## Cause

By the code, the download of the buffer's file does not count as progress, so the call looks stalled.

## Tests

`tests/reproducers/mount/append_from_uncached_mapping_split.py` is an expected failure.

## What remains

No fix was attempted.
