# Bug 3625: `stat` and `open` of an atomically replaced file give `ESTALE`

Status: fixed. No release had it.

Found by an independent tester (a model), in the fix of [bug 3620](bug-3620-open-reads-secret-deleted-while-closed.md).

## Symptom

Another mount replaced a file by `rename` and changed the group's write bit of an ancestor. 7 of 4,700 calls of the owner, who worked beneath that ancestor, gave `ESTALE`.

## Cause

A recall whose result the mount has not seen counts as a possible closing. So a call that met the deleted file restarted, and its restart could meet the next one.

## Fix

For a file that the caller has looked up since a restart, only a recorded closing or move of an ancestor counts.

## Tests

`tests/reproducers/permissions/owner_gets_estale_for_replaced_file.py`

## Cost

By the code, such a caller can meet the race of bug 3620 again if its mount never sees the closed state. That needs a process that works beneath the ancestor and looks up the file. No run has shown it.
