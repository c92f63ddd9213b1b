# Bug 3027: waiting open reaches file moved out of reach

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

Another user opens a 0600 file by its old path after its owner has moved it into a closed directory and loosened it. Writes and
`link` work too. No fault.

## Cause

The caller had passed the cached name, and slept in the permission check of the file. The reply had the mode after the move. The daemon
checked only the ancestors of the old dentry, and recorded only directories as possibly moved. A directory that was itself the target of a
call had the same gap.

## Fix

A recall of a file's access key, and a local move or removal, record the file's parents and permissions in 40 bytes, until the kernel
forgets the file or 10 to 20 s have passed without a waiting request. `find_departed_object` restarts a call with a path if its object has
lost such a parent, and is now out of the caller's reach or grants it more.

An unlinked file counts as out of reach only for `getxattr`. Otherwise each call that races twice with the usual replacement by `rename`
would fail with `ESTALE`, although it can be ordered before that replacement.

## Cost

For those 10 to 20 s, another user's first call on a file that was moved and loosened can be restarted once. A rename within one
directory is not recorded, so a name in a search-only directory is not protected against a call that has passed the earlier name.

## Tests

`tests/reproducers/permissions/waiting_open_reaches_file_moved_out_of_reach.py`

`tests/reproducers/permissions/waiting_calls_reach_protected_objects.py` crosses a move, an unlink and a closed ancestor with eight calls.
On 0.4.0, 26 of its 34 cases succeeded.
