# Bug 703: a store to a growing file raises SIGBUS beside `fsetxattr`

Status: unreachable.

Found by an independent tester (a model).

## Symptom

Another mount appended to a file. Local processes extended it, changed its attributes, and stored to its last page through mappings.
Faults of that page then raised `SIGBUS` for 11 to 18 s. No loss was seen.

## Cause

An `fchmod` or `futimens` that had waited for its commit was answered after the drain, and counted as a resize until the daemon
got the inode's lock. But the next holder of that lock, an `fsetxattr` or `lseek`, was waiting for its GETATTR. So after the
append, `follow_page_truncation` took the SETATTR for stalled. It should have seen that the thread was waiting for the lock in a
later call. But it expected a `wchan` of `rwsem_down_write`, and Linux 7.3 shows the caller of that function.

## Fix

A SETATTR that is no truncation, and whose reply has the kernel's size, ends once its thread has applied that reply. A recall
already waits for that before it releases the lease. `is_waiting_for_inode_lock` also recognizes the callers that cannot run inside
a resize.

## Tests

`tests/reproducers/programs/store_beside_attribute_changes_raises_sigbus.py` failed 3 of 3 runs without the fix, and passes with it.

## Cost

None.

## What remains

Neither check can see a thread outside the daemon's PID namespace, which keeps
[its limit](../../docs/posix.md#across-mounts).
`tests/reproducers/programs/hidden_attribute_changes_cause_sigbus.py` is the expected failure.

## Resolution

What remained needs a hidden caller or a daemon without root. Both are [refused](../root-only-daemon.md), and
`tests/cluster/test_refused_callers.py` replaces the tests that used them.
