# Bug 3313: On 6.1, a plain `read` of a file of mode `a+` succeeds without filling its buffer if another thread forks

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

- **Script** (linux-6.1): `read_beside_fork_returns_no_data.py`. 2/2 on 6.1; control (`O_RDWR`) passes; 6.12 and 7.3 are right.
- **Symptom.** A thread reads through `O_RDWR | O_APPEND`, without O_DIRECT. While it waits for the server, another thread calls `fork` and then stores to a neighbouring variable in the buffer's page. `read` returns 1300, and all 1300 bytes are the buffer's old content. The window is a WAN round trip.
- **Promise.** "calls behave as on ext4", "a call sees each completed change". Known issues 11 and 584 concern only buffers in shared file mappings; this one is anonymous private memory.
- **Cause** (kernel part from memory). `choose_open_mode` makes that mode direct. 6.1's `fuse_get_user_pages` takes references, not pins, so after the fork the store copies the page, and the reply fills the old one. open(2) forbids that only for O_DIRECT, which the program has not asked for.
- **Fix idea.** Before the kernel pins (6.12 does), do not make readable descriptors direct, or copy the data with `copy_to_mapping` for private buffers too. 3037 has the same origin.

## Fix

Before Linux 6.12, the daemon copies the data to the private memory of a synchronous reader, and then replies. A `fork` before that copy has already
given the parent its new page. After it, both pages have the data.

## Cost

On those kernels, each read through an `a+` descriptor has one more copy. The daemon checks just before it that the thread still sleeps in that call.
If the mount is aborted, or fails the request, in the microseconds between the two, the copy can follow the failed `read`.

[Bug 3466](bug-3466-asynchronous-read-beside-fork.md) remains.

## Failed attempt

Before Linux 6.6, `O_RDWR | O_APPEND` used the page cache, like `O_RDWR`. That passed this script and the one of bug 3037 on Linux 6.1. But such an append then gave `EINTR`
beside another mount's append, a local reader and a second `a+` descriptor (seed 1802 of the kernel model at 003011f8). stdio loses lines after that error, which is worse, so it was undone.

## Tests

`tests/reproducers/programs/read_beside_fork_returns_no_data.py`
