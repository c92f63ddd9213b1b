# Bug 68: `mkdir` of a moved directory gives `ESTALE`

Status: fixed.

Found by an independent tester (a model).

## Symptom

Beside unrelated renames, `mkdir`, `mknod`, `symlink` and `link` gave `ESTALE` instead of `EEXIST`.

## Cause

The kernel only tries the locks for moving the old dentry. Only a restarted call got a placeholder,
but these calls are not restarted after their last lookup.

## Fix

That lookup gets a placeholder at once. The kernel stack also identifies it for io_uring, 32-bit
programs and `bind`.

## Tests

`tests/reproducers/history/mkdir_of_moved_directory_estale.py` gets `EEXIST` from all 20 calls.

## Cost

None.

## Limit

A caller that the daemon cannot inspect still gets `ESTALE`; see [bug
72](bug-072-estale-after-second-race.md).
