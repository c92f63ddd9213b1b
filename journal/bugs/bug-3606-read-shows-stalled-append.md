# Bug 3606: a `read` shows a stalled append in place of another mount's record

Status: open.

Found by an independent tester (a model), by reading the fix of [bug 3600](bug-3600-stalled-append-overwrites-record.md), and shown on real mounts. Version 0.4.0 has it too.

## Symptom

A cached append at an outdated offset has copied a part of its data, and sleeps on its buffer. A `read` on that mount returns those bytes. The file stays right.

## Cause

A read waited only for an append whose offset was outdated at its announcement, and only until that append was stalled.

## Failed attempt

In commit 78fd31cb, the GETATTR of a read waited as long as a write-back is deferred, and no reply had a timeout meanwhile. That was undone for two reasons:

- The tester's scripts for this bug and [bug 3609](bug-3609-stalled-append-is-split.md) read the file before they release the buffer. Each of 12 runs then hung beyond its alarm signal.
- A reviewer (a model) found a deadlock by reading. `lseek(SEEK_END)` holds the inode's lock during that GETATTR. If a relocated append has ended at a page boundary,
  its thread's next `write` sleeps on the lock, and counts as the stalled append.

The next attempt should detect `lseek` and call `record_lock_holder`, as a refresh does, and add such a thread to the test `SharedLog`.

## Tests

`PageCacheRace.AReadDoesNotShowAnAppendThatHasSleptThroughARecall` and `tests/reproducers/programs/read_shows_stalled_append.py` are expected failures.
