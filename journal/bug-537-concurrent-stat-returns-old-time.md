# Bug 537: a `stat` beside another returns an old change time

Status: open.

Found by the test suite.

## Symptom

After a `setxattr` on the same mount, one `stat` returned the previous change time.

## Cause

Not confirmed. The kernel marks attributes valid before it stores them, and reads them without a lock; see
[kernel-model.md](kernel-model.md#one-old-change-time-on-linux-61).

## Fix

None tried. Replies could have no timeout until one of them has been applied.

## Tests

`test_late_reply_does_not_hide_a_change_by_the_same_mount` showed it once at 14b7727, and in 1 of 36 runs at
14840dc. One old time among its 1,000 changes is an expected failure, and a second one fails the test.
