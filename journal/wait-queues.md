# Wait queues

## Problem

A client ran every blocked operation again after each reply, and each attempt searched all outstanding
lease requests. With n blocked threads, that is n replies, n attempts for each, and n requests for each
attempt. With 4,000 threads the mount no longer sent its renewals in time, and its session expired.

## On the client

An attempt that must wait joins the queue of each event that can end its wait.

| It waits for | It is woken by |
|---|---|
| Leases | The reply to its request, or any grant that contains a key which it lacks. Without the latter, a prefetch in flight would no longer save it a round trip. |
| File data, space, inode ids or `statfs` | The reply to that request |
| A save or a flush | The saved or committed sequence reaching its own |
| A pending mutation | The confirmation or the return of that mutation |
| Memory, or the prefetch budget | Free capacity, one waiter at a time |
| A lock of this mount | An unlock that removes its conflict, one waiter at a time |
| A lock of another mount | A reply about that file |
| A valid lease | The renewal. The start and the end of a session wake everything. |

Requests are indexed by object, and the leases of waiting operations by key. The second index also
decides whether to defer a recall, and which objects must not be evicted. Both used to visit every
operation.

A wait that names no queue is woken by every reply and commit, so a new kind of wait is slow instead of
stuck. The probe `client.wait_for_any_event` counts those. It stayed at 0 in 1,700 simulated runs.

## On the shard

With the client fixed, the simulator spent 77% of its time in the shard's scheduler. After each release it
rebuilt the claims of all waiters, and each waiter visited all recalls of its holder.

Delaying passes in proportion to the number of waiters was rejected without being built: the waiters for a
cut office would have delayed all others. Claims and recalls are now indexed by key. A release wakes the
waiters for its keys, and a waiter that leaves wakes those that its claims blocked.

## Result

Each thread appends one byte to its own file, which another mount holds. The build used `-O1`, on a machine
that other builds kept busy. One run each.

| Threads | Time | CPU time of the mount | Of three servers |
|---|---|---|---|
| 4,000 | 2.2 s | 2.4 s | 3.6 s |
| 16,000 | 6.6 s | 9.1 s | 7.6 s |

The threads were those of a C program. 16,000 Python threads contend for the interpreter's lock, and
overload the machine without reaching the file system.

Many operations that wait for the same key, or for a lock of another mount on the same file, are still all
woken by each event on it.
