# Bug 66: a cached append briefly replaces another mount's record

Status: fixed, except for a limit.

Found by an independent tester (a model).

## Symptom

A follower read a local record at the old end of the file.

## Cause

The kernel copies an append into pages at its outdated size.

## Fix

If no other thread reads the file, the size stays outdated until those pages are dropped. Otherwise the
daemon refreshes it, and fails the append with `EINTR` before the copy. No request precedes the choice of
the offset, so the call cannot be redirected.

If the size was already raised, or the call is unknown, new reads wait, the earlier ones finish, and the
pages are dropped before the call copies. A write-back gets the file's bytes wherever its page still has
those of the append. `EINTR` is left for a known append that is concurrent with another mount's, if
another thread has filled a page or the caller maps the file.

Two more defects were found by a developer (a model):

- A mapping could fill and dirty the last page of the file while the append was stalled. If a `stat` then raised the size
  before that page's write-back, its padding replaced the appended record with zeros. Filled pages are now written back and
  dropped before the append is applied.
- The wait for earlier reads omitted each fill that had ever waited for a resize, such as the previous append. Those reads
  then returned the copy. It now omits a fill only while that resize exists.

## Tests

`tests/reproducers/kernelplan/cached_append_visible_at_old_offset.py` passed in 2 of 2 runs. Bugs 308 and
330 have stricter scripts.

`tests/reproducers/mount/follower_reads_append_at_old_offset.py --unprivileged` had 11 wrong readers of 12
before, and 1, 0 and 0 in three runs after.
`test_store_saves_no_cached_append_of_a_hidden_caller_at_an_old_offset` covers the write-back.

On an overloaded machine, that script had 18 wrong readers in 8 runs before the second of those fixes, and none in 12 after.
`AFillThatHasFollowedAMisplacedAppendDoesNotShowTheNextOne` fails without it.
`tests/reproducers/programs/write_back_zeroes_relocated_append.py` lost its record in 2 of 2 runs before the first, and in 0 of
3 after.

Since a mount needs root, that script appends with `io_submit`, whose flags the daemon does not know before the copy either.
`misplaced_append_erases_saved_remote_write.py` now covers the write-back; see [the review](../test-review-0.4.0.md).

## Cost

An append through `O_RDWR` after `fcntl`, or with `RWF_APPEND`, can fail with `EINTR` after another mount
has changed the size. stdio does not repeat it.

If a page was filled during a misplaced append, that append waits for a write-back. If it has also locked its last page, it
waits for 100 ms and a scan of all threads. On an overloaded machine, the longest delay seen was 2.4 s.

## Failed attempts

Direct `O_RDWR` descriptors removed the cached write and that `EINTR`, and were undone; see [bug
11](bug-011-direct-read-into-mapping.md).

Three ways without `EINTR` were rejected by the kernel's source, and not built. `fuse_dev_do_write` refuses
`ERESTARTSYS`, so no reply restarts the call. Keeping the pages absent fails for a whole page, which
`fuse_fill_write_pages` makes valid before its request, and no request precedes a fault or `sendfile` of a
valid page. Failing the fill on which the append sleeps would replace the error with `SIGBUS` in another
process. A fix would have to order such an append before the other mount's, which needs a new step of the
protocol.

## What remains

That `EINTR`, which changes no data. In Linux 6.12, `fuse_cache_write_iter` takes the offset in `generic_write_checks`,
before its first request, and no reply changes it. The append of a hidden caller is now refused before its copy.

## Test of what remains

`tests/reproducers/programs/append_to_mapped_file_gives_eintr.py` is an expected failure. It gave `EINTR` in 7 of 7 runs, and is a `race`.
