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
can need them to prove a path.

A second tester showed that files which were overwritten between the listing and the cut still kept their space. The mount
had requested references to them, and nothing recalls a reference. A shard now drops such a reference when the reply to its
periodic orphan report says that the session has expired, unless the session has another lease on the file.

## What remains

The report repeats every 2 s, and a refusal does not wait for it. A write just after such a deletion can therefore still get
`ENOSPC`, for the reason of [bug 668](bug-668-closed-orphan-causes-enospc.md).

## Tests

`tests/reproducers/core/cut_office_keeps_space_of_deleted_files.py` fails without the fix and passes with it.
`Orphan.SurvivesARevocationAndIsDestroyedWhenTheSessionEnds` required the old behavior for a mere reader. It now has a
session that keeps the status, and two new `Orphan` tests cover the reader and a directory.
`cut_office_keeps_space_of_rewritten_files.py` in the same directory fails without the second change and passes with it.
`Orphan.IsDestroyedAfterTheExpiryOfItsLastReference` and `Orphan.StaysWritableForTheRecoveryOfAnExpiredSession` cover its condition.

## Cost

A revocation reads the records of its objects. A deleted file that the cut office really has open is freed too, and
its descriptor gives `ESTALE` after the cut. That was possible before ([bug 61](bug-061-open-file-after-expiry.md)).
