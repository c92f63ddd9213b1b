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

For an untraceable thread, its state replaces both. The fill of a page with unknown previous content fails if
its caller, or a process that has opened the file with `O_RDWR`, maps that page for writing.

## Tests

`tests/reproducers/history/store_after_hole_punch_lost.py` passes, also with `--partial-page`,
`--unprivileged`, `--large-hole` and `--untraceable`.
`test_store_to_an_unread_page_during_its_zeroing_is_kept_or_refused` covers the refusal.

## Cost

A punch of a file that has had pages while open with `O_RDWR` first reads up to 4 MiB of its range. Beside
a fault in a partial page, or without root, it takes over 100 ms.

That refusal is `SIGBUS` or `EIO`, even for a mere load. Keeping all content would download the whole range.

## Failed attempts

The first version gave zeros to a partial page, and lost 3 stores in 6 rounds there. Failing every
blocking fill was not built: by the kernel's source, the fault can retake the page lock first and then
raises `SIGBUS`.

Refusing a partial page too raised `SIGBUS` for a store outside the range, in the script of bug 572.

## What remains

A partial page with unknown content is not refused, so a store to its zeroed part can be lost.

The store is lost if the punching thread is outside the daemon's PID namespace. Only the inode's lock shows
that call, and a later direct write holds it without a request, so the previous content could follow a
returned punch. It is also lost in a page with unknown content if the daemon cannot see the mapping. The
hidden case of that pytest is an expected failure.
