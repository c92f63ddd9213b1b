# Bug 303: a restored copy discards the saved epochs of a mount that died before the backup

Status: open.

## Found by

An independent tester (a model).

## Symptom

A backup was started on another address before the original. The original then lacked a file that a dead mount
had saved.

## Cause

The copy recovered the session, committed the file to its own disk, and discarded the log on the edges.

## Fix

None. The check of bug 208 needs a client that has used a later state. Here the copy cannot be told from the
original after a move to a new address. Edges could keep recovered logs until they need the space, which was
not attempted.

## Tests

`tests/reproducers/operator/restored_copy_discards_epochs_of_dead_mount.py` is an expected failure.
