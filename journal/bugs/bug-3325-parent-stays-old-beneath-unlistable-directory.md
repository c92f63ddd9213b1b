# Bug 3325: On a restricted mount, `rm ../output` deletes the file in the old parent

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

- Script: `parent_stays_old_beneath_unlistable_directory.py` (3 of 3; control 0 of 1). Promises: B9, B11, O2, O8. No fault, race or waiting call.
- Another mount moves the working directory, under a new name, into a directory that the credential may search but not list (0733; 0711 should do too). 3 s later `..` is still the old parent, so the wrong file is deleted. docs/kernel-caches.md admits the missed update, but says that `..` then leads to the new parent unless the lookup is blocked. The effect is that of bug 3035; the trigger is new.
- Cause (read): `find_current_name` (src/fuse/coherence/watched_paths.cpp) needs a listing, which is denied. `follow_missed_move` then lets the walk continue with the old dentry.
- Fix: move the dentry to a temporary name beneath the new parent, or fail the walk with `ESTALE`.

## Fix

If the credential may not list the new parent, the daemon moves the dentry there under a temporary name. The next lookup of the real name moves it again. See [bug 3035](bug-3035-parent-path-deletes-file-in-old-parent.md) for a move that fails.

## Tests

`tests/reproducers/history/parent_stays_old_beneath_unlistable_directory.py`

## Cost

Until that lookup, `getcwd` fails; see [bug 3403](bug-3403-getcwd-returns-temporary-name.md).
