# Bug 3950: a copy that a repaired store makes beside an absent reference later erases that reference

Status: fixed. It was a gap in the fix of [bug 3902](bug-3902-copy-of-repaired-leader-erases-reference.md).

Found by an independent tester (a model).

## Symptom

The only reference is down until it is `absent`, and a store that 0.4.0 has repaired refills the third replica. The reference returns, and the copy overwrites it.
Saved files give `ESTALE`, and the shard is `healthy`.

## Cause

Only a follower that had rejected this leader's log could count as a reference, so the copy got no mark.

## Fix

A member that does not answer counts as a reference too, unless it has reported another origin to this leader.

## Tests

`RaftDamageWithWrongCopy.CopyBesideAnAbsentReferenceDoesNotOverwriteIt` fails without the fix. In the tester's script the reference is now kept.
The shard is then in the state of [limit 3893](bug-3893-outdated-reference-never-catches-up.md), and the files stay unreadable until an operator acts.

## Cost

If the absent member was no reference or never returns, the copy stays listed until an operator accepts it.
