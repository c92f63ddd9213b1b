# Bug 662: a new session moves a mount to a backup on a removed server

Status: fixed.

Found by an independent tester (a model).

## Symptom

After a cut, a mount lacked its committed file, and its later saves never reached production. It gave no error.

## Cause

Each session took its map from the first listed address that answered, even a map older than that of the previous session.

## Fix

A new session keeps the previous map unless the answer follows from it. The servers of that map reveal a real restore, as before.

## Tests

`tests/reproducers/operator/new_session_moves_mount_to_removed_server.py` failed before the fix, and passes.

## Cost

None. A mount whose servers have all been replaced since a restored backup waits; see bug 548.
