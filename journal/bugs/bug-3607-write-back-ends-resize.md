# Bug 3607: a write-back ends the resize of the thread that sends it

Status: fixed.

Found by a developer (a model), from the trace of [bug 704](bug-704-recall-stalls-beside-racing-calls.md).

## Symptom

Beside truncations and mapped stores of several mounts, single calls stall for over a minute.

## Cause

A later request of a thread counted as proof that its previous call had returned. Earlier kernels name no thread in a write-back, but `strace` showed the caller's id on Linux 7.3.
A truncation sends its queued write-backs before it truncates the pages, so no recall waited for that step.

## Fix

The daemon ignores the thread id of a write-back.

## Tests

`PageCacheRace.AWriteBackWithTheIdOfATruncatingThreadDoesNotEndItsResize`

The workload of `tests/reproducers/leads/read_beside_io_uring_truncations_gives_eio.py` ran for 100 s on an overloaded machine. Before the fix, the longest call took 13 to 77 s in 4 of 7 runs.
With it, the longest took 2.4 to 4.9 s in 9 runs.

## Cost

None was measured.
