# Bug 3647: a holder of a lost lock that looks like an unrelated process still writes

Status: open. It is the remainder of [bug 3521](bug-3521-daemon-of-lost-lock-holder-writes.md).

Found by a developer (a model).

## Symptom

These get no `EIO`:

- An orphan that a subreaper of its own session has adopted. By the code, so does a daemon whose subreaper has the same cgroup, or that has left the holder's cgroup.
- A process that has the lock only through a mapping and has reopened the file, while another process of its session has the lock's descriptor.
- By the code, a daemon's store to a page that a `read` has just filled. A write-back cannot wait for the start times.

## Cause

`/proc` does not show subreapers, so such an orphan looks like each later command of the holder's shell. The mapping looks like one of the second handle.

## Attempts

Counting that mapping gave `SIGBUS` to an opener that had passed its lock to a child ([bug 3520](bug-3520-orphan-of-lost-lock-holder-writes.md)). Counting the orphan would stop every later command of the shell.

## Tests

`tests/reproducers/sharing/indirect_holders_of_lost_lock_write.py` with `--subreaper` and with `--ambiguous-mapping` are expected failures.
