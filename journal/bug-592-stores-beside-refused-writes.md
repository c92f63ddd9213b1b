# Bug 592: stores beside a write that waits for space are discarded

Status: open.

Found by an independent tester (a model).

## Symptom

On a full file system, 66 of 192 stores into the ranges of concurrent writes were discarded, and the mount gave `EIO`.

## Cause

`fuse_fill_write_pages` makes whole pages valid and unlocks them before the WRITE. No fill precedes a store there, so
nothing limits such stores to the session's credit.

## Failed attempts

Dropping the pages before the refusal fixed only [bug 594](bug-594-stores-after-refused-writes.md). The GETXATTR that
announces the write would have to wait for its space. That was not tried.

## Tests

`tests/reproducers/programs/stores_beside_refused_writes_exceed_overdraft.py` is the expected failure.

## Cost

Beyond 4 to 8 MiB of such stores, they are discarded with an error, and the mount needs `epochfs recover`.
