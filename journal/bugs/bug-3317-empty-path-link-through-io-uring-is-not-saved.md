# Bug 3317: `linkat` with `AT_EMPTY_PATH` through io_uring is not saved

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

- **Script:** `empty_path_link_through_io_uring_is_not_saved.py`. 2/2 on 7.3; control (`linkat(2)`) passes. The link is lost after `close` and a crash of the daemon.
- **Promise.** "changes without a writable descriptor are saved". **Cause.** `has_empty_path_flag` (src/fuse/process/attribute_calls.cpp) is false for a worker. Adding i386 numbers for 3016 will not fix it.

## Fix

That of [bug 3016](bug-3016-empty-path-chown-of-32-bit-program-is-not-saved.md).

## Tests

`tests/reproducers/programs/empty_path_link_through_io_uring_is_not_saved.py`

## Cost

That of bug 3016.
