# Bug 1052: an unrelated killed `io_submit` makes a read fail

Status: fixed.

Found by a reviewer (a model).

## Symptom

The follower of bug 1051 got `EIO` while a killed process waited in `io_submit` for a file of another mount.

## Cause

`follow_killed_write` listed the calls that cannot zero a gap, from their registers, flags and `wchan`. Each other killed call counted. Bugs 841 and 842 had extended that list.

## Fix

The list is deleted. A killed thread counts only while it sleeps in the page truncation of a FUSE write, which is the test that hole punches already used.
An asynchronous write that sleeps exactly there for another file still counts.

## Tests

`PageCacheRace.AKilledSubmissionForAnotherFileFailsNoFill`.
