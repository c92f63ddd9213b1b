# Bug 20: `SIGHUP` after `SIGTERM` abandoned the flush

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

The pair of signals that ends a login lost the unsaved changes.

## Cause

Any signal during the flush abandoned it, even the first one after `umount`.

## Fix

Only a `SIGTERM` or `SIGINT` that follows an earlier one of those by at least 1 s abandons it.

## Tests

`tests/reproducers/leads/hangup_after_sigterm_abandons_flush.py` passes (one run).
`test_only_a_repeated_termination_signal_abandons_the_flush` in `tests/cluster/test_mount_shutdown.py`
fails on 0.2.0 and passes now.

## Cost

Abandoning the flush after `umount` takes two signals.
