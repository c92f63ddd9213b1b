# Bug 3074: mount with all epochs waits for edges

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

After a cut with two edges down, a live mount that has every epoch hangs, and so do its readers.

## Tests

`tests/reproducers/scale/mount_with_all_epochs_waits_for_edges.py`
