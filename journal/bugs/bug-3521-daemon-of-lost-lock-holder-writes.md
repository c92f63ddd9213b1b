# Bug 3521: a daemon that the holder of a lost lock has started still writes

Status: open. It is the remainder of [bug 3520](bug-3520-orphan-of-lost-lock-holder-writes.md).

Found by a developer (a model).

## Symptom

These processes change files without `EIO`, and so can overwrite the next holder's data:

- A descendant without the lock's descriptor whose parent has exited, if it has left the holder's session, or if a subreaper of its own session has adopted it.
- A process that keeps the lock only through a mapping, if it has opened the file again. If it has inherited the mapping, any other open of the file suffices.

## Cause

After `setsid` and the exit of the parent, `/proc` shows nothing that relates a process to its creator. It looks like any service that has started later, and those
must keep working. `/proc` does not show subreapers either, or which handle a mapping has.

## Attempts

The fix of bug 3520 uses the session, the process group and the start time. Its file lists the options that reach further, and why they were rejected.

## Tests

`tests/reproducers/sharing/indirect_holders_of_lost_lock_write.py --daemon` is the expected failure. The other cases follow from the code.
