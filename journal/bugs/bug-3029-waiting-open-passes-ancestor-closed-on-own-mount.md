# Bug 3029: waiting open passes ancestor closed on own mount

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A waiting `open` passes a directory that was closed on its own mount, and reads a file that was created afterwards. ext4 has this
race too, but not for round trips.

## Tests

`tests/reproducers/permissions/waiting_open_passes_ancestor_closed_on_own_mount.py`
