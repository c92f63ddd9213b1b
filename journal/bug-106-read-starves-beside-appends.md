# Bug 106: a `read` starves beside appends from two mounts

Status: open.

Found by an independent tester (a model).

## Symptom

A read of 8 MiB did not return within 30 s.

## Cause

Not confirmed. A recall does not wait for an active read while the mount has a mutation request. A direct
write also holds the file's fills while it waits for the lease.

## Tests

`tests/reproducers/history/read_starves_beside_two_writers.py` is an expected failure.

## Failed attempts

Delaying the recall for a read that downloads, and renewing that delay for each round of blocks. The read
was still blocked after 30 s and 127 appends per mount, so the change was undone.
