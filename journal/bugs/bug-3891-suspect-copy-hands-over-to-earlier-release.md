# Bug 3891: a marked copy and a server of 0.4.0 exchange the leadership without end

Status: fixed. It came from the fix of [bug 3683](bug-3683-copy-of-a-wrong-store-stays-wrong.md), and no release had it.

Found by a reviewer (a model), in the code. The exchange itself was not run.

## Symptom

One member is rolled back while the preferred leader has a marked copy. The shard then has two elections every 3 s.

## Cause

A follower that reports no origin counted as safer, and as a leader it returns the leadership to the preferred member.

## Fix

Only a follower that reports its origin counts as safer. A new leader with a marked copy waits up to 3 s for those reports before it serves.

## Tests

`RaftDamageWithWrongCopy.CopyDoesNotHandOverToAnEarlierRelease` fails without the fix.

## Cost

After such a rollback the copy can serve, as before bug 3683.
