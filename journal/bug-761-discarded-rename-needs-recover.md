# Bug 761: the discard of a `rename` that had not returned needs `recover`

Status: open.

Found by the promise checker, once in an hour with `--edges 0 --seed 5101` at 2e7b8d70.

## Symptom

"P4 no error if nothing was lost" was violated. A cut began 12 ms into the `rename` of a directory, and the session
expired. That call failed with `EIO`. Its mutation was the only one discarded, yet all changes failed until `recover`.

## Cause

Not confirmed. By the code, a `rename` that waits for watchers (bug 70) is already in an epoch, so its discard counts as a loss.

## Attempts

None was made, for lack of time.

## Tests

It has no directed test.
