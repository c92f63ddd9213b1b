# Bug 664: `getcwd` returns the path of a directory that another mount has removed

Status: a limit.

Found by an independent tester (a model).

## Symptom

After `rmdir build; mkdir build` on another mount, `getcwd` in the old directory named the new one, instead of giving `ENOENT`.

## Cause

`getcwd` sends no request, and a recall only expires the dentry. It stays hashed until the next lookup of its name.

## Attempts

Dropping the dentry at the recall is wrong, because a recall precedes the change and does not say which one follows: it
would detach the mounts beneath a directory that stays.

A prototype made `rmdir` and a replacing `rename` wait for the watchers, as a move does since
[bug 70](bug-070-moved-directory-keeps-old-parent.md). Each watcher looked up the last path of the removed directory, which
unhashes its dentry. Both scripts passed. But `rm -rf` of 100 directories with one file each took 35.7 to 36.1 s instead
of 0.6 to 0.7 s (three runs each, round trip 40 ms), once another mount had looked up an absent name in each, as a
compiler does. By [bug 391](bug-391-listed-directory-stays-watched.md), any visit has that effect before Linux 6.18.

The prototype was withdrawn, because its bug is worse: deletions must not take a round trip each, and a build deletes
trees that other machines have read.

A second prototype added that wait, but watched only open directories and those on the path of a working directory, which it read from `/proc` at each release. Both
scripts passed, and that `rm -rf` took 1.4 s with and without it (one run each). It was withdrawn, because it causes new wrong answers: the same watch carries moves, so a
directory with only an `O_PATH` descriptor kept its old path (`test_each_rename_reaches_the_other_kernel`). By the code, mount points would too, and each watcher of 0.4.0 would slow deletions.
What is left to try is that scan with a second kind of watch, for which only removals wait. That changes the protocol and the shards' records.

An update without the wait was not built. It would only shorten the wrong answer, and its lookups of old paths could meet
the writer's next `rename` and detach mounts, as in bug 69.

## Tests

`WatchingMounts.ARemovedWorkingDirectoryIsUnhashed` shows it deterministically, in the model of Linux 6.18. The model of 6.1 does not.

`getcwd_names_recreated_directory.py` and `getcwd_names_removed_directory.py` in `tests/reproducers/programs` are
expected failures.

## Limit

In Linux 6.12, `getcwd` (`fs/d_path.c`) only tests `d_unlinked`, and sends no request. A right answer therefore needs each `rmdir`
to wait for every kernel that knows the directory. That is possible, but is the prototype above, which made deletions 50 times
slower.
