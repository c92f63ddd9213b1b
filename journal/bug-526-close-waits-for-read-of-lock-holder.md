# Bug 526: a child's `close` waits for a read of its parent, which holds a lock

Status: partly fixed.

## Found by

An independent tester (a model).

## Symptom

During a cut, a process with an `fcntl` lock and a blocked read could not start a program.

## Cause

Since the fix of bug 349, `close` waits for the reads of its handle while another owner has a lock. FUSE does
not say whether that owner is the open file description.

## Fix

That wait ends after 2 s.

## What remains

Each such `close` still takes those 2 s, and with a `flock` it waits for the read, as before. If a read-ahead
of one page takes longer, bug 349 can recur. No test shows these cases.

## Tests

`tests/reproducers/programs/close_in_child_waits_for_read_of_lock_holder.py` showed the bug for the tester,
and passed with the fix.

## Cost

None.
