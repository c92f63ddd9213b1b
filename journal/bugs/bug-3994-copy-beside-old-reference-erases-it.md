# Bug 3994: a copy that is made beside a reference of 0.4.0 later erases that reference

Status: fixed. It was a gap in the fix of [bug 3950](bug-3950-copy-beside-absent-reference-erases-it.md).

Found by an independent tester (a model).

## Symptom

As in bug 3950, but the reference returns with release 0.4.0 while the copy runs. The copy got no mark and overwrote it, and 16 saved files were lost.

## Cause

Release 0.4.0 reports its health without an origin, which counted as a store that is no reference.

## Fix

A health report without an origin counts like no report.

## Tests

`RaftDamageWithWrongCopy.CopyBesideAReferenceOfAnEarlierReleaseIsMarked` fails without the fix, in five of its six orders. Both variants of the tester's script passed once with it. No tester has tried this fix.

## Cost

That of bug 3950, also beside an outdated replica of 0.4.0.
