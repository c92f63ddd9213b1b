# Bug 1202: logins wait for the storage of a node

Status: fixed.

## Cause

A node sent `READY=1` after it had opened its storage. systemd orders logins after that, and terminates a start after 90 s.

## Fix

It sends `READY=1` once its configuration, credential, address and data directory are checked, and `STATUS=serving` later, for which
`cluster up` waits. So `systemctl start` no longer reports an error in the storage; `systemctl status` and `admin status --wait` do.

## Tests

`tests/reproducers/operator/slow_storage_delays_readiness.py`.
