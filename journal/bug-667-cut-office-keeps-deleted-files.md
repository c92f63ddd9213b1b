# Bug 667: files that a cut office has listed keep their space after their deletion

Status: fixed.

Found by an independent tester (a model).

## Symptom

A mount ran `ls -l`, and its office was cut off. Another office deleted those files, and got `ENOSPC` on the empty file
system for as long as the cut lasted.

## Cause

A revocation left the expired session a referenced lease on every access key, and that keeps an orphan allocated.

## Fix

A revocation keeps the reference to a file only if the session still holds its status. Without that lease, a shard
rejects each change of the file in the edge logs anyway. Directories stay referenced, because a restricted credential
can need them to prove a path. References that a session has requested before its expiry stay too.

## Tests

`tests/reproducers/core/cut_office_keeps_space_of_deleted_files.py` fails without the fix and passes with it.
`Orphan.SurvivesARevocationAndIsDestroyedWhenTheSessionEnds` required the old behavior for a mere reader. It now has a
session that keeps the status, and two new `Orphan` tests cover the reader and a directory.

## Cost

A revocation reads the records of its objects. A descriptor of such a file in the cut office already gave `ESTALE` after
the cut ([bug 61](bug-061-open-file-after-expiry.md)).
