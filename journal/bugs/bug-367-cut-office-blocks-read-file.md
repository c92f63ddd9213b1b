# Bug 367: a cut office blocks a file that it has only read

Status: a limit.

## Found by

An independent tester (a model).

## Symptom

Another office could not read a file that was open with `O_RDWR`, and idle for 40 s.

## Cause

No sweep lowers the lease of a file with reserved pages. FUSE does not show whether a mapping still uses them:
in Linux 6.12, `fuse_file_mmap` and `fuse_page_mkwrite` send no request, and `fuse_vma_close` sends only dirty pages.

## Failed attempts

The first kept the pages, and ended only the edge backing. By the code, a cut then discarded a later store if
another office merely listed the file. The second dropped the pages after 30 s without a fill, and lost data:
[bug 513](bug-513-lease-sweep-discards-direct-read.md). Both passed the script, and were undone.

The third duplicated a descriptor of the opener, evicted the unused pages with `POSIX_FADV_DONTNEED`, and ended the
reservation if `cachestat` found none left. It passed the script too, but caused [bug
579](bug-579-idle-sweep-loses-stores.md) and [bug 587](bug-587-idle-sweep-takes-quadratic-time.md), and was undone.

## Tests

`tests/reproducers/sharing/cut_office_blocks_file_that_it_only_read.py` is an expected failure.
