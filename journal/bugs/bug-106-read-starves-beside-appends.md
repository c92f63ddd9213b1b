# Bug 106: a `read` starves beside appends from two mounts

Status: fixed.

Found by an independent tester (a model).

## Symptom

A read of 8 MiB did not return within 30 s.

## Cause

The writers passed the lease on before any download of the reader had ended, and each change discarded the
downloaded blocks.

## Fix

After a fill has missed two leases, the next recall waits for up to 1 s while that file is being read.
Later direct writes wait for the recall.

## Tests

`tests/reproducers/history/read_starves_beside_two_writers.py` passes; the slowest read took 1.7 s.

## Cost

The appenders pause for up to 1 s.

## Failed attempts

Delaying the recall for a read that downloads, and renewing that delay for each round of blocks. The read
was still blocked after 30 s and 127 appends per mount, so the change was undone.
