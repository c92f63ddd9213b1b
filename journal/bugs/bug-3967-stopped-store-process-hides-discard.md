# Bug 3967: `syncfs` succeeds after a second discard while `syncfs-error` is stopped

Status: fixed.

Found by an independent tester (a model), in the fix of [bug 3840](bug-3840-failed-fork-hides-discard.md). No release had it.

## Symptom

On Linux 6.12, after a `SIGSTOP` of that process, a discard and `recover`, two of four concurrent calls succeeded at the next discard.

## Cause

The first request to the process never ended. The daemon failed its unanswered write-back instead, and `recover` needed the process for another one.

## Fix

The daemon sends `SIGCONT` every 100 ms while it waits for that process. A timeout would also replace a process that merely lacks CPU time. By the code, a debugger that holds it still has this effect.

## Tests

`tests/reproducers/kernels/stopped_store_process_hides_discard.py` fails without the fix on Linux 6.12.

## Cost

None.
