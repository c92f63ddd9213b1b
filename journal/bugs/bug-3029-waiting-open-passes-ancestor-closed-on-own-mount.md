# Bug 3029: waiting open passes ancestor closed on own mount

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A waiting `open` passes a directory that was closed on its own mount, and reads a file that was created afterwards. ext4 has this
race too, but not for round trips.

## Cause

Only a recall added a directory to `RecalledAncestors`. A change on the same mount causes none.

## Fix

A local `chmod` or `chown` that takes search permission from anyone, a change of the access ACL, and a move to another parent record the
former state before their mutation. They do so even while no request waits, because a walk may be about to send its first one.

## Cost

For 10 to 20 s, each thread's first call beneath that directory reads `/proc`, unless it is root's.

## Tests

`tests/reproducers/permissions/waiting_open_passes_ancestor_closed_on_own_mount.py`

`tests/reproducers/permissions/waiting_open_passes_local_changes.py` covers `chown`, an ACL and a move, and that descriptors keep working.
