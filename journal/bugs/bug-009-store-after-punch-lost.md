# Bug 9: a store just after a hole punch is lost

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

A process saw a hole in its mapping and stored there. The store vanished although `msync` succeeded.

## Cause

After the reply, the kernel removes the pages of the hole until it finds none. It blocks no fault, and
sleeps on the fill that shows the hole.

## Fix

Such a fill waits until the call has returned. If the kernel stack shows that the call sleeps on a page,
a read-ahead fails, and a single page gets its previous content, so that its stores precede the punch. A
write-back of that page gets the effect of the punch.

Without root, the system call and the wait channel of the thread replace its stack. The previous content
is kept for the first 1 MiB and for the blocks that were filled last, up to 4 MiB.

## Tests

`tests/reproducers/history/store_after_hole_punch_lost.py` passes, also with `--partial-page`,
`--unprivileged` and `--large-hole`.

## Cost

A punch of a file that has had pages while open with `O_RDWR` first reads up to 4 MiB of its range. Beside
a fault in a partial page, or without root, it takes over 100 ms.

## Failed attempts

The first version gave zeros to a partial page, and lost 3 stores in 6 rounds there. Failing every
blocking fill was not built: by the kernel's source, the fault can retake the page lock first and then
raises `SIGBUS`.

Two later changes were undone. Failing the fill of a page with unknown content, if it was mapped for writing,
gave `EIO` to plain reads (bug 576). Taking the uninterruptible state of an untraceable thread for its punch
returned erased data after that call (bug 588).

## What remains

The store can be lost in any other block, but only while the punch has not returned. In Linux 6.12:

- `fuse_file_fallocate` blocks faults only for DAX, and calls `truncate_pagecache_range` after the reply.
- The last loop of `truncate_inode_pages_range` sleeps on each page that a fill has locked, and then removes it even if it
  is dirty. So the daemon must answer that fill before the punch can end.
- After an error, `filemap_fault` repeats the fill only once, and then raises `SIGBUS`.

That leaves only the previous content as a right answer. Keeping more of it starved the punch (bug 523), and keeping all
would download the whole range. `test_store_to_an_unread_page_during_its_zeroing_is_kept` is the expected failure.
