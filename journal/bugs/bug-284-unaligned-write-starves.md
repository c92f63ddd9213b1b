# Bug 284: an unaligned write starves beside appends

Status: fixed.

Found by an independent tester (a model).

## Symptom

A `pwrite` of 1 MB did not return on a slow link.

## Cause

It loaded every block between its two partial ones, and each append outdated them.

## Fix

It loads only those two.

## Tests

`tests/reproducers/history/unaligned_write_starves_beside_appender.py` returned after 0.7 s.

## Cost

None measured.
