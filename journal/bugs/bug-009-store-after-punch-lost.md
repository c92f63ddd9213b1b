# Bug 9: a store just after a hole punch is lost

Status: fixed, except for a limit.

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

The previous content of a range of up to 4 MiB is kept whole, unless five downloads of it do not suffice. Otherwise it
is kept for the first 1 MiB and for the blocks that were filled last, up to 4 MiB.

Since 0.4.1, a fill of any other block downloads it from the servers. The mount ends its epoch before the punch, and sends them no later one until the
call has returned, for at most 2 s. The edges still get those epochs.

## Tests

`tests/reproducers/history/store_after_hole_punch_lost.py` passes, also with `--partial-page`
and `--large-hole`.

`stores_to_unread_pages_during_punch_lost.py` in that directory lost 103 stores in 10 s before the download existed, and none in 12 runs with it.
`tests/client/withheld_mutation_test.cpp` covers the withheld epochs. A first version relied on their usual delay instead, and lost 5 of 284 stores.

`test_store_to_an_unread_page_during_its_zeroing_is_kept` lost the store in a range of 2 MiB in 5 of 5 runs before such a range
was kept whole, and in 0 of 5 after. Its first version was wrong twice. Its fault was a read-ahead, which the daemon fails, so it
passed in 12 of 12 runs without the fix. It also rejected a right result, the load of the previous content.

## Cost

A punch of a file that has had pages while open with `O_RDWR` first reads up to 4 MiB of its range. Beside
a fault in a partial page, it takes over 100 ms. Each block that a fill must download adds a round trip, or two if earlier epochs are uncommitted.
A punch whose content is not kept whole ends an epoch, and delays the commit of later mutations until it returns.

## Failed attempts

The first version gave zeros to a partial page, and lost 3 stores in 6 rounds there. Failing every
blocking fill was not built: by the kernel's source, the fault can retake the page lock first and then
raises `SIGBUS`.

Two later changes were undone. Failing the fill of a page with unknown content, if it was mapped for writing,
gave `EIO` to plain reads (bug 576). Taking the uninterruptible state of an untraceable thread for its punch
returned erased data after that call (bug 588).

## What remains

The servers no longer have the other blocks if the call waits for its commit or save, for example with `sync=always`, or because it extends a watched file. Nor do they after
2 s, and a cut prevents the download. The store can then be lost, but only while the punch has not returned. In Linux 6.12:

- `fuse_file_fallocate` blocks faults only for DAX, and calls `truncate_pagecache_range` after the reply.
- The last loop of `truncate_inode_pages_range` sleeps on each page that a fill has locked, and then removes it even if it
  is dirty. So the daemon must answer that fill before the punch can end.
- After an error, `filemap_fault` repeats the fill only once, and then raises `SIGBUS`.

That leaves only the previous content as a right answer. The case of 8 MiB in that test is the expected failure, and lost the store
in 5 of 5 runs.

## Attempts to keep the whole previous content

Two versions downloaded the whole range before the punch. Each figure is from one run of a `-O1` build on an overloaded machine, with
a round trip of 60 ms, no bandwidth limit and `memory_limit=100MiB`. The mount had read one byte of the file through `O_RDWR`.

| Range | Bounded content | Whole, in the block cache | Whole, copied in parts of 4 MiB |
|---|---|---|---|
| 2 MiB | 0.17 s | 0.18 s | 0.17 s |
| 4 MiB | 0.15 s | 0.21 s | 0.22 s |
| 16 MiB | 0.16 s | No return in 30 s | 0.65 s |
| 128 MiB | 0.15 s, peak memory 34 MiB | Not run | 5.1 s, peak memory 185 MiB |
| The script of bug 523 | Passes | No return in 30 s | Passes |

The first probably never has all blocks cached at once. The second works, but its time and memory grow with the range, and exceed
`memory_limit`. At that rate, a punch of 100 GiB in a disk image would take over an hour and 100 GiB. The kernel reports no `mmap`,
so programs without a mapping would pay that too. Only its result up to 4 MiB was kept.

A fix for a call that waits for its commit must fetch a block after that commit. So the servers
would have to keep and serve the punched blocks until the mount reports the return of the call or loses its session. That needs a
stored record, a request that reads it, and a later release of the space.
