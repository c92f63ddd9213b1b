# Bug 3083: suspend starves beside writer

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`suspend` never finishes beside one appending process.

## Tests

`tests/reproducers/mount/suspend_starves_beside_writer.py`
