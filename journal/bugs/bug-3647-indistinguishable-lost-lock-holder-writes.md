# Bug 3647: a holder of a lost lock that looks like an unrelated process still writes

Status: a limit. It is the remainder of [bug 3521](bug-3521-daemon-of-lost-lock-holder-writes.md). [Bug 3648](bug-3648-mapping-beside-other-handle-keeps-lost-lock.md) was its case with a mapping.

Found by a developer (a model).

## Symptom

An orphan without the lock's descriptor gets no `EIO` if a subreaper of its own session has adopted it. Nor does a daemon that has left the holder's cgroup, or by the code one whose subreaper has the same cgroup.

By the code, a daemon can also store to a page that another process loads, after one of its stores has raced with the drop of a refused page. That store is discarded, but its write-back
cannot wait for the start times, and marks the daemon's handle as verified.

## Cause

Linux keeps no record of an adoption, and shows only to a process itself whether it is a subreaper.

## Proof that no rule on /proc closes it

Let a process S start the holder. In one history, S is a subreaper and adopts a job of the holder. In the other, S is a shell and starts the same program itself at that time.
The first must get `EIO`, and the second must continue. On Linux 7.3 their `status` and `stat` differed only in process ids, addresses and usage counters, and their
cgroups were equal. Those files of S did not show `PR_SET_CHILD_SUBREAPER`. So each rule gives both the same answer.

Likewise, Linux does not record the former cgroups of a process. A daemon that has moved has the parent, session and cgroup of one that an unrelated process has started there.

## Attempts

| Rule | Result |
|---|---|
| Each parent may be an adopter | Built and undone. The adopted orphan got `EIO`, but so did four of the script's six unrelated processes, including a later command of the holder's shell. |
| A parent outside the child's process group may be an adopter | Not built. It would cover `tini -s`, but also stop `tee` in `flock lock job \| tee log`, and miss the script's case. |
| Mark the holder with an inherited value, such as `RLIMIT_LOCKS` | Not built. It would change each process that locks a file, and `sudo` or `ulimit` can reset the mark. |

Tracing each fork needs the process connector ([bug 3520](bug-3520-orphan-of-lost-lock-holder-writes.md)) or BPF.

## Tests

`tests/reproducers/sharing/indirect_holders_of_lost_lock_write.py --subreaper` is an expected failure, and so is `--cgroup`.
