# Bug 3340: a read error of several seconds at a start retires intact files

Status: open.

Found by a reviewer (a model), who read the fix of bug 3067. It has not been reproduced, and has no test yet.

## Symptom

A majority of a shard's servers, or of a dead mount's edges, starts while reads of `FORMAT` or of a log segment give `EIO` for over 2 s and writes work. Each moves
those files to `damaged/`. Saved data then stays unavailable after the errors have ended, until an operator moves the files back. 0.4.0 exited and tried again.

## Cause

`read_file_with_retries` takes an `EIO` of two seconds for damage.

## Proposed fix

Exit at first, and retire the files only if the error persists over several starts. An unreadable `FORMAT` should not retire the store and the log.
