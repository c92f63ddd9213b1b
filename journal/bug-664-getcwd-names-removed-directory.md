# Bug 664: `getcwd` returns the path of a directory that another mount has removed

Status: open.

Found by an independent tester (a model).

## Symptom

After `rmdir build; mkdir build` on another mount, `getcwd` in the old directory named the new one, instead of giving `ENOENT`.

## Cause

`getcwd` sends no request, and a recall only expires the dentry. It stays hashed until the next lookup of its name.

## Attempts

None was built. Dropping the dentry at the recall is wrong, because a recall precedes the change and does not say which one
follows: it would detach the mounts beneath a directory that stays. So `rmdir` and a replacing `rename` would have to wait for
the watchers, as a move does since [bug 70](bug-070-moved-directory-keeps-old-parent.md). Each removal of a directory
that another kernel knows would then take several round trips, and wait for a cut office.

## Tests

`tests/reproducers/programs/getcwd_names_recreated_directory.py` is an expected failure.
