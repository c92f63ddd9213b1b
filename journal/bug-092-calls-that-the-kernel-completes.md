# Bug 92: the remaining differences that the kernel causes

Status: open.

The developers (models) recorded it as a limit. The rows of the tables "Across mounts" and "Calls that the kernel
completes alone" in `docs/posix.md` that have no number of their own, and the durations that can decide a result in
`docs/kernel-caches.md`.

Each row names its kernel function. For directory locks, `inotify`, `F_SETLEASE`, futexes, FIFOs and sockets, FUSE sends
no request at all.

No fix has been attempted yet. `tests/cluster/test_machine_local_state.py` has expected failures for directory locks,
`inotify` and `F_SETLEASE`. The other rows have none yet.
