# Bug 3056: single sync deadlocks relay

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On Linux 6.1, Debian 12's default, one plain `sync` deadlocks uninterruptibly. So do overlapping calls of `syncfs` or `umount`. No
fault.

## Tests

`tests/reproducers/kernels/single_sync_deadlocks_relay.py`
