# Bug 35: a user moves root's 0700 directory

Status: fixed.

Found by an independent tester (a model).

## Symptom

Root replaced the source of a user's waiting `rename` by its own directory, which the user then
moved. A waiting `link` ignored a new owner in the same way.

## Cause

The daemon rechecked the parents and the sticky bit, but not the object.

## Fix

`recheck_entry` runs on the object that is really changed. It repeats the sticky check, and the
write check of a directory that gets a new parent, also for the target of an exchange. LINK repeats
the check of `fs.protected_hardlinks`, and a CREATE that finds an existing file that of
`fs.protected_regular`.

## Tests

`tests/reproducers/rejections/rename_moves_unwritable_directory.py` moves no directory. The exchange
and link cases of `tests/cluster/test_waiting_calls.py` fail on 0.2.0 and pass now. The check of
`fs.protected_regular` is untested, because that setting was 0 on the test machine.

## Cost

A few table lookups per removal and rename.
