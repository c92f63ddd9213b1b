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

## Tests

`tests/reproducers/history/store_after_hole_punch_lost.py` lost no store in 605 rounds, and none in 142
with `--partial-page`. With `--unprivileged` it is an expected failure.

## Cost

A punch of a file that has had pages while open with `O_RDWR` first reads up to 1 MiB of its range.
Beside a fault in a partial page it takes over 100 ms.

## What remains

The store can still be lost beyond the first 1 MiB of a hole, or if the daemon cannot read kernel stacks.

## Failed attempts

The first version gave zeros to a partial page, and lost 3 stores in 6 rounds there. Failing every
blocking fill was not built: by the kernel's source, the fault can retake the page lock first and then
raises `SIGBUS`.
