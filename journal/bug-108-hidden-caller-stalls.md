# Bug 108: callers outside the daemon's PID namespace stall in a shared directory

Status: open.

An independent tester (a model) showed it. Creates and unlinks stall for 19 s, despite `SIGKILL`.

By the tester's stack dumps, the permission check of a call that holds the directory's lock waits at the fence, which
only that lock can end. The daemon cannot see that the caller holds it.

No fix has been attempted yet. `tests/reproducers/history/hidden_caller_stalls_in_shared_directory.py` is an expected
failure.
