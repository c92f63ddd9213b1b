# Bug 3842: a restarted unmount hook keeps a copy of the daemon's memory

Status: fixed.

Found by a reviewer (a model) in the fix of bug 3643, and shown by a developer (a model).

## Symptom

The new process had 206 MiB of anonymous memory. Each page that the daemon changes or frees afterwards counts beyond `memory_limit`.

## Cause

It was a fork of a daemon with filled caches.

## Fix

The child executes `/proc/self/exe` under the name `unmount-hook`, and then has 2 MiB. If that fails, the daemon uses a plain fork.

## Tests

`tests/reproducers/mount/restarted_unmount_hook_keeps_memory.py`

## Cost

One `execve` for each restart.
