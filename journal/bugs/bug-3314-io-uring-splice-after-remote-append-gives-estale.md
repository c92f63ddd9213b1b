# Bug 3314: `IORING_OP_SPLICE` gives `ESTALE` long after another mount's append

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

- **Script:** `io_uring_splice_after_remote_append_gives_estale.py`. 2/2 on 7.3; control (`splice(2)`) passes. A fuzzer hit it twice, once at an offset that need not have been a size.
- **Promise.** "calls behave as on ext4", "the listed causes of `ESTALE`". The manual's row needs a resize *during* the write, and a queue that is unreadable or overwritten. Here the append was flushed 1 s earlier, and the entry is intact.
- **Cause.** `list_io_uring_writes` (src/fuse/process/write_calls.cpp) knows only WRITE, WRITEV and WRITE_FIXED, so `is_submitted_append` finds nothing, and `refuse_ambiguous_write` runs for each offset that passes `is_recent_size` (a 64-bit filter). By the code, WRITEV_FIXED, and a WRITEV whose iovec array is reused after the submission, do the same.
- **Fix idea.** A splice never appends (its stack shows `splice`). Also forget the former sizes once the inode's lock has been passed after a watch update.

## Fix

The kernel stack shows that a splice has no flags; see [bug 3006](bug-3006-io-uring-append-beside-copy-overwrites-records.md).

## Tests

`tests/reproducers/programs/io_uring_splice_after_remote_append_gives_estale.py`

## Cost

That of bug 3006.
