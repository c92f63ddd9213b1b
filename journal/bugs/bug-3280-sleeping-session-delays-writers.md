# Bug 3280: other mounts wait for a machine that sleeps with its session

Status: open.

Found by a reviewer (a model), as the cost of the fix of bug 3070.

## Symptom

A conflicting call waits for the sleeping mount's expiry, at most 25 s after the sleep began. The mount has a session if a program uses it after
the hook, if NetworkManager stops the link before the sleep, or if it holds a file lock. In 0.4.0 only locks and writable pages had that effect.

## Cause

The kernel cannot freeze a waiting caller. So a call before the freezer must be answered, which needs leases, and nothing runs between the freezer and the sleep. 0.4.0
held the call instead, and the machine stayed awake.

## Options

Ending the session again after each call would make a polling program wait for a new session each time. The freezer would then often stop the daemon
while a caller waits, and fail. A hook that freezes the users' processes first, as systemd does from version 256 on, would leave only system
services and NetworkManager. Neither was built.

## Tests

`tests/reproducers/mount/call_after_suspend_delays_writer.py` is an expected failure.
