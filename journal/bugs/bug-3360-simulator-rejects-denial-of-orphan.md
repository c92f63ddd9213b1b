# Bug 3360: the simulator rejects the denial of an orphan

Status: fixed. The checker was wrong.

Found by an independent tester (a model), in 40,000 new seeds of `simulate`.

## Symptom

At edc627d0, seeds 7117076, 9224855, 9224865, 9232938 and 9239324 report that an honest request was refused, with `EIDRM`.

## Cause

A restricted mount asks for a lease on a file that another mount has just unlinked. `InvariantMonitor` permits the `EACCES` of that request. Since
[bug 677](bug-677-restricted-orphan-gives-eacces.md), the mount repeats it with `distinguishes_orphans`, and the same denial is then `EIDRM`. The monitor did not know that code.
It is rare because the next attempt usually no longer needs the file.

## Fix

The monitor permits `EIDRM` only where it permits `EACCES`, and only in the reply to a request with `distinguishes_orphans`. The reference model is unchanged: a call may fail
only if its orphan was opened in an earlier session. With this change on edc627d0, the five seeds pass that check too.

## Tests

`OrphanDenial.*` in `tests/simulation` covers the permitted reply and two forbidden ones.

## Cost

None. Only a test changed.
