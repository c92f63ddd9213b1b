# Bug 3089: scrub starts over after crash

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A scrub starts over after a crash.

## Tests

`tests/reproducers/core/scrub_starts_over_after_crash.py`
