# Bug 3530: `SIGQUIT` does not end a wait for a page that another thread has requested

Status: open. It is the remainder of [bug 3529](bug-3529-core-signal-leaves-page-fault-waiting.md).

Found by a developer (a model).

## Symptom

The call waits until the page arrives. `SIGTERM` and `SIGKILL` end it.

## Cause

The thread sleeps on the page and has sent no request, so the daemon does not know of it.

## Why it stays

Only `SIGKILL` or the end of the page's READ wakes that thread. A scan of all threads could find it, but neither way is correct while the other reader waits:

- After a failed read-ahead, the other reader requests the page again, and the thread can sleep on that request. Failing that one gives the other reader a false error or `SIGBUS`.
- `SIGKILL` from the daemon changes the exit status and prevents the core dump. The scan could also find a thread that waits for another file system.

Failing a read-ahead for which nobody else waits would pass the script. It was not built, because it needs a scan of all threads in each second of a cut, and leaves the case above.

## Tests

`tests/reproducers/faults/core_signal_leaves_page_fault_waiting.py --other-reader` is the expected failure.
