# Bug 3530: `SIGQUIT` does not end a wait for a page that another thread has requested

Status: open. It is the remainder of [bug 3529](bug-3529-core-signal-leaves-page-fault-waiting.md).

Found by a developer (a model).

## Symptom

The call waits until the page arrives. `SIGTERM` and `SIGKILL` end it.

## Cause

The thread sleeps on the page and has sent no request, so the daemon does not know of it. A scan of all threads of the machine could find it, but was not tried.

## Tests

`tests/reproducers/faults/core_signal_leaves_page_fault_waiting.py --other-reader` is the expected failure.
