# Bug 722: restricted mounts delay another mount's small write by 5 s

Status: open.

Found by an independent tester (a model).

## Symptom

Mounts of one office overwrote parts of files that two restricted mounts were reading and writing. One write took 5 to 6 s
instead of 0.2 s. Its result was correct.

## Cause

Inferred from the code, and not proved. A restricted mount claims a block at the office cache, but puts no value because its
request waits or returns without a lease. The holder of the lease needs that block, and waits until the claim expires after 5 s.

## Failed attempts

None was made. The delay is the documented bound of a claim. Ending a claim on a value earlier needs a new message to the edge.

## Tests

`tests/reproducers/core/restricted_mounts_stall_writer.py` is the expected failure, and a race. It failed in 3 of the tester's 4 runs.

## Cost

None.
