# Bug 3280: other mounts wait for a machine that sleeps with its session

Status: partly fixed. The rest is open.

Found by a reviewer (a model), as the cost of the fix of bug 3070.

## Symptom

A conflicting call waits for the sleeping mount's expiry, at most 25 s after the sleep began. The mount has a session if a program uses it after
the hook, if NetworkManager stops the link before the sleep, or if it holds a file lock. In 0.4.0 only locks and writable pages had that effect.

## Cause

The kernel cannot freeze a waiting caller. So a call before the freezer must be answered, which needs leases, and nothing runs between the freezer and the sleep. 0.4.0
held the call instead, and the machine stayed awake.

## Fix

An idle session serves no call without the network either. So `suspend --keep-session` now ends it, and nobody waits for a machine with NetworkManager whose mount had no open file and no recent call.
`Suspend.EndsAnIdleSessionBeforeTheLinkStops` checks that.

## What remains

A mount that is in use when its link stops must answer calls until the freezer, at an unknown time. A correct answer needs a lease for that time, and others must wait for the lease. The alternatives are false errors, or a machine that stays awake.

A sleeping machine looks like a cut one, so the proof of [bug 3540](bug-3540-cut-reader-delays-writer.md) applies to that lease. A file lock or an unsaved change must also survive a cut of 20 s, which excludes a shorter one.
Only the script's case, a call that reads and leaves nothing open, could be shortened.

## Options

Ending the session again after each call would make a polling program wait for a new session each time. The freezer would then often stop the daemon
while a caller waits, and fail. A hook that freezes the users' processes first, as systemd does from version 256 on, would leave only system
services and NetworkManager. A session that opens after the hook could ask for a short lease, but would then discard its epochs after a cut of 2 s. None was built.

## Tests

`tests/reproducers/mount/call_after_suspend_delays_writer.py` is an expected failure.
