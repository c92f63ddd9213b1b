# Bug 5: the target of a rename opens the wrong file

Status: fixed.

Found by an independent tester (a model).

## Symptom

Another mount replaced the source of a `rename`. The target name then opened the previous source:
saved records vanished, and `O_TRUNC` emptied an unrelated file.

## Cause

RENAME carries only names, and the kernel moves the dentry that it has found, with its timeout. The
expiry of that dentry waits for the lock that the rename holds. A lookup that already waited for the
lock of the target directory was past its fence.

## Fix

The client calls `Coherence::check_dentry` directly before a removal or rename changes an entry. It
compares the entry with the recalled names whose expiry has not yet held the directory's lock. The
call restarts with `ESTALE` if the kernel would move another object's dentry that has a timeout, or
would move or remove a directory that still has a name. Any other mismatch is harmless, and only
invalidates both objects.

The kernel restarts a call once. So the names of a restarted rename get no timeout, and a directory
that is new under its last name is a placeholder.

## Failed attempts

The first version suspended the caching of names only after its own restart. Seed 1000011153 of
`simulate_mounts` then gave `ESTALE` to a rename that a fence had restarted.

## Tests

`tests/reproducers/history/rename_target_opens_replaced_file.py` loses 0 of 768 records, and
`rejections/rename_target_truncates_other_file.py` empties 0 of 144 files.
`RenameRace.ARenameLeavesNoValidDentryOfAReplacedSource` covers Linux 6.1 and hidden callers in the
kernel model.

## Cost

One restart per race, after which both directories cache no name for 10 s.

## Limit

The program gets `ESTALE` if the restart meets an outdated dentry too; see [bug
72](bug-072-estale-after-second-race.md).
