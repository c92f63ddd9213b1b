# Bug 356: a process of low priority blocks a recall

Status: partly fixed. The rest is open.

Found by an independent tester (a model).

## Symptom

Beside an unrelated `SCHED_IDLE` process on a busy CPU, a recall waited until the session expired.

## Cause

The stall probe waited until each runnable thread had used 10 ms of CPU.

## Fix

After 100 ms the daemon reads the thread's kernel stack. One that an interrupt has preempted in user mode holds no
lock and has applied every reply. Reading a stack needs root, so the bug remains on other mounts. It also remains
for a thread that is preempted in a system call.

## Tests

`tests/reproducers/sharing/low_priority_process_expires_session.py` failed before the fix, and passed in one run
with it. With `--unprivileged` it shows the bug. That case is not in `bugs.txt`, because one run then left two
unkillable callers, as in bug 117. Its result also depends on how little CPU time the scheduler gives that process.

## Cost

The daemon preempts such a thread every 100 ms.

## Since the daemon needs root

Only the thread that is preempted inside a system call remains, and it has no script. The kernel applies a reply in the caller's thread, after
`request_wait_answer` (fs/fuse/dev.c), and reports nothing. So no daemon can avoid the wait for a thread that has a reply. The wait for an
unrelated thread is not a limit of the kernel: it comes from `run_after_all_threads`, which proves that a resize is stalled.

`RemoteChange.AWriteDoesNotWaitForAPreemptedTruncation` in the kernel model is an expected failure for a thread that has a reply. The wait for an unrelated thread has none.
A script would have to preempt a thread at a chosen point of a system call, and then deny it every CPU. `SCHED_IDLE` leaves it a
share, and a frozen cgroup stops a thread only on its way back to user mode.
