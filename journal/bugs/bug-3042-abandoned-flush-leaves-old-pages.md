# Bug 3042: abandoned flush leaves old pages

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

After a second `SIGTERM` has ended the daemon, mappings and `sendfile` keep returning replaced data. Compare 747.

## Tests

`tests/reproducers/mount/abandoned_flush_leaves_old_pages.py`
