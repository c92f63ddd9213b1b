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

## Correction of the script

On an overloaded machine, it gave `ESTALE` in 1 of 24 runs. An instrumented copy saw 30 such errors. 28 of those calls overlapped two or three exchanges, which is limit 72. The other two overlapped one and took over 2 s,
probably beside the unfinished update of the previous exchange. The next exchange now also waits for the calls that overlapped the last one. Each error still fails the script.
