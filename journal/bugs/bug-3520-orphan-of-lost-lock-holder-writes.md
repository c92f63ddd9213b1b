# Bug 3520: an orphan of a lost lock's holder overwrites saved data

Status: fixed, except for [bug 3647](bug-3647-indistinguishable-lost-lock-holder-writes.md). The fixes of bugs 3521, 3534 and 3535 extend this one.

Found by an independent tester (a model), in 0.4.0.

## Symptom

The holder of an `flock` ran `sh -c 'job &'` without the descriptor. After the loss of the lock, the job overwrote the next holder's file without an error.
So did a process that kept its `flock` through a mapping after `close`.

## Cause

`LostLockCheck` followed only the current parents, and read only descriptors.

## Fix

A process may be an orphan if its parent is the init of a PID namespace or is in another session. It then also descends from the leaders of its group and
session. Any other process may be its former ancestor if all of these hold:

- It is in the orphan's process group, or in its session if no other process leads that group.
- It descends from the adopter, and not from the orphan.
- It has not started later. Only a probe reads that time, because `/proc/PID/stat` blocks during an `execve`.

A probe also reads the mappings of the lock's opener, unless that has another handle of the file. If all handles of the file have lost a lock, it reads those
of each process that may have inherited one.

## Rejected options

| Option | Reason |
|---|---|
| Count every orphan that has started after the holder | Each later service of the machine would get `EIO`. |
| Follow forks with the kernel's process connector | It works only in the initial namespaces, and wakes the daemon for each fork of the machine. |
| Count each mapping of the opener | Built first. An opener that had given the lock to a child got `SIGBUS` in its mapping of another handle, in `test_only_the_descriptor_of_a_lost_lock_makes_a_holder`. |

## Tests

`tests/reproducers/sharing/reparented_descendant_of_lost_lock_holder_writes.py`, and `indirect_holders_of_lost_lock_write.py` beside it, with ten kinds of holder
and five of unrelated process.

## Cost

Only while a handle with a lost lock is open:

- A process that cannot be told from a holder's orphan gets `EIO` too. That includes a later child of a container's init, if init, holder and child share a process group.
- A process that has closed the file stays a holder until it unmaps it, even if its `fcntl` lock has ended with the `close`.
- Each change by a possible orphan waits for a scan of the opener, or of the orphan's group or session if the opener has closed the file.
