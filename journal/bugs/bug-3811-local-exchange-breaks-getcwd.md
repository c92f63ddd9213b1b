# Bug 3811: after a `chmod` of an ancestor, a local exchange makes `getcwd` give `ENOENT`

Status: open. It is the remainder of [bug 3806](bug-3806-local-rename-breaks-getcwd.md).

Found by a developer (a model), with a variant of that script.

## Symptom

A process exchanged its working directory with another one, while others called `stat` on both names. `getcwd` failed after 8 to 15 of about 600 exchanges, in 3 of 3 runs.

## Cause

That of bug 3806. Here the old name has a dentry again, and a LOOKUP does not say which dentry it revalidates.

## Attempts

None was built. A directory that had its name before the closing could keep its timeout, which would leave the race only to newer ones.

## Tests

`tests/reproducers/programs/local_rename_after_chmod_breaks_getcwd.py --exchange` is an expected failure, and a race.
