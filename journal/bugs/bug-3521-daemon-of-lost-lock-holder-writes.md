# Bug 3521: a daemon that the holder of a lost lock has started still writes

Status: fixed, except for [bug 3647](bug-3647-indistinguishable-lost-lock-holder-writes.md). It was the remainder of [bug 3520](bug-3520-orphan-of-lost-lock-holder-writes.md).

Found by a developer (a model).

## Symptom

These processes changed files without `EIO`, and so could overwrite the next holder's data:

- A descendant without the lock's descriptor whose parent had exited, if it had left the holder's session.
- A process that kept the lock only through a mapping, if it had opened the file again. If it had inherited the mapping, any other open of the file sufficed.

## Cause

After `setsid` and the exit of the parent, `/proc` does not show the creator of a process. Nor does it show which handle a mapping has. Both counted as unrelated.

## Fix

Unknown now means related, unless something proves otherwise:

- A handle records the time of its open, and at its first lock call the caller's cgroup. A *detached* process counts if it has started since, in that cgroup. It is detached if it may be an
  orphan, and no other live process leads its group or session. A session leader may be an orphan if its parent is an init process or has another cgroup. So services and later logins continue.
- A mapping counts unless its process or an ancestor has opened another handle. Beneath the lock's opener, it also takes a descriptor of the lock in the same session to excuse it. [Bug 3648](bug-3648-mapping-beside-other-handle-keeps-lost-lock.md) narrows that.

A background job reads the start times and cgroups, because `/proc/PID/stat` blocks during an `execve`.

## Tests

`tests/reproducers/sharing/indirect_holders_of_lost_lock_write.py`, also with `--daemon`. Its case `orphan_of_other_session` had the same `/proc` entries as the holder's daemon, so both
could not hold. It now has a live session leader, and `earlier_daemon` keeps its old steps before the open.

## Cost

The first lock call of a handle reads three files of `/proc`. While a handle with a lost lock is open, most changes wait for one more background job.
An unrelated daemon of the holder's cgroup then gets `EIO` too, if it has started after the open. So does a later `docker exec` in the holder's container. Without cgroups, that is each later daemon.
