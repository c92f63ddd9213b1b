# Bug 3998: one remote exchange into a closed directory still rarely gives `ESTALE`

Status: open. No fix was tried. It is a remainder of [bug 3053](bug-3053-remote-exchange-gives-estale.md).

Found by a developer (a model), with the script of that bug.

## Symptom

An `open` that overlapped only one exchange gave `ESTALE`, in one of three runs of the stage `reproducers` on an overloaded machine.
At a load average of 1,000, the script failed in 1 of 40 runs of 150 s at c0d5776e, and in none of 40 with the fixes up to bug 3994. The first failure had those up to bug 3987.

## Cause

Unknown. The update of the previous exchange may have been answered early, so that the call lost two races.

## Tests

`tests/reproducers/history/remote_exchange_gives_estale.py` is unchanged, and is now an expected failure and a race. So it no longer guards the fix of bug 3053. Nobody else has reviewed that.
