# Bug 700: an `io_submit` write beyond the end zeroes another mount's saved record

Status: fixed.

Found by an independent tester (a model).

## Symptom

Without a fault, processes wrote beyond the end of a file with `io_submit`, and another stored to its last page through a
mapping. Records that another mount had appended and saved became zeros. No call failed.

## Cause

The GETXATTR that announces such a write did not count as the holder of the inode's lock, so a drain admitted it while it
postponed fills. The write slept on one of those before it zeroed its gap. The drain took it for stalled, and the other mount
appended. `follow_page_truncation` should then fail that fill. But every `io_submit` counts as a read, so it took the write for
returned. The write zeroed the record in the filled page, and the store's write-back saved the zeros.

## Fix

An announcement from `io_submit` holds the lock, and waits for a drain like that of `pwrite`. A thread in `io_submit`,
`io_uring_enter`, `sendfile`, `splice` or `copy_file_range` no longer proves that its write has returned.

## Tests

`tests/reproducers/programs/asynchronous_write_zeroes_saved_append.py` lost records in 4 of 4 runs without the fix, and in 0 of
15 with it. No script has shown the loss with the other four calls.

## Cost

If a thread reads with one of those calls after a write whose return the daemon could not observe, a fill beyond that write can
give `EIO`.
