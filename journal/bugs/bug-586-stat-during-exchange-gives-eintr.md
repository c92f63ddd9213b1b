# Bug 586: a `stat` beside another mount's exchange fails with `EINTR`

Status: fixed.

Found by an independent tester (a model).

## Symptom

Calls stalled for 2 s and failed, if a name beneath the exchanged directories equalled that of any mount point.

## Cause

The first fix of bug 500 also held lookups that might be no revalidation. The daemon's own lookup of that name then waited for
them in `d_alloc_parallel`, and all were refused after the timeout.

## Fix

That part is undone. The daemon holds only the revalidation of a call that has no lock, and refuses none.

## Tests

`tests/reproducers/programs/stat_during_remote_exchange_gives_eintr.py` failed at its first exchange, and passes.

## Cost

The remaining cases of bug 500.
