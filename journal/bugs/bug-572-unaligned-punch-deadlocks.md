# Bug 572: an unaligned `fallocate` deadlocks with page fills

Status: fixed.

Found by an independent tester (a model).

## Cause

The fix of [bug 9](bug-009-store-after-punch-lost.md). The write-back of the partial page waited for another
fill. That fill waited for the drop of a third page, and the drop for every write-back of the file.

Once that was fixed, a series of reads still starved the write-back, because each answered fill restarted its
wait.

## Fix

A drop waits for such a write-back only within its own range. The write-back no longer waits for fills that a
drop or a recall delays.

After 16 fills that have not woken the punch, it ignores later ones.

## Tests

`tests/reproducers/programs/unaligned_fallocate_deadlocks_file.py`, also with `--append`.

## Cost

If a drop of all pages or a recall coincides with such a punch, a store inside the range of its partial page
counts as earlier than the punch, even if it followed a load of the zeros. No test shows that case of bug 9.
