# Bug 1090: a waiting truncation keeps stale mapped pages after the expiry

Status: open.

Found by trying other waiting calls in the script of [bug 880](bug-880-waiting-rename-keeps-stale-mapping.md).

## Symptom

An isolated mount waits in the truncation of a file with a dirty mapped page. After its expiry and another mount's write, a load returned old data.

## Cause

The kernel suspends the write-back of a file during its truncation. The invalidation at the end of the lease sleeps on the dirty page, and does not
reach the later ones.

## Failed attempt

`watch_truncation` failed the call with `EIO` once it had blocked that invalidation for 1 to 2 s after the lapse of the lease. The script
passed. But a lease also lapses in faults that the session survives, and seeds 135, 175 and 6003517131 of the kernel model then failed, with an
error where the call must only wait. It was undone.

Invalidating around the dirty pages was rejected: the daemon does not know them, and each would block a thread.

## Next step

The request for the file capabilities precedes each truncation and its suspension of the write-back. Dropping the pages there, and holding
the fills until the SETATTR, would leave no dirty page. That costs each truncation of a mapped file its cache.

## Tests

`tests/reproducers/faults/waiting_rename_keeps_stale_mapping.py --sync-always --truncate` is an expected failure. Without
`--sync-always` that truncation does not wait, and the script passed.
