# Bug 363: a periodic signal starves a free lock

Status: fixed.

Found by an independent tester (a model).

## Symptom

With a timer of 10 ms, `flock` never returned.

## Cause

Each signal cancelled the request before its round trips had ended, and the restart began again.

## Fix

A handled signal cancels the wait only if a local lock conflicts, or after 500 ms. A free lock that takes longer
than that can still starve.

## Tests

`tests/reproducers/programs/periodic_signal_starves_free_lock.py` failed before the fix, and passed in one run with
it.

## Cost

A handler can run up to 500 ms late during a wait for another mount's lock.
