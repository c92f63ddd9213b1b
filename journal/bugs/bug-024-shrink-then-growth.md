# Bug 24: a shrink and a growth zero cached data

Status: fixed, except for a limit.

Found by a reviewer (a model) who read the code and the journal.

## Symptom

In the kernel model, the thread that applied another mount's smaller size zeroed or dropped data of a
later extension.

## Cause

That thread slept on the page of a WRITE or a fill, and the daemon answered those once it was stalled.

## Fix

A cached write waits for that thread before it locks a page; see [bug
7](bug-007-write-zeroes-saved-record.md). If the file grows although the thread is stalled, a cached
write or a fill beyond the smaller size fails with `EIO`.

A daemon without root now applies the smaller size itself; see [bug
264](bug-264-unprivileged-read-past-end.md).

If no refresh could reach the file within 1 s, the caller applied that size, and truncated the pages unobserved. Now no
caller gets the smaller size of an open file. A lookup or `stat` gets a reply that the kernel ignores. Any other call waits
for ten attempts, and then fails with `ESTALE`. The fix of [bug 535](bug-535-temporary-name-blocks-root.md) makes those
attempts independent of the root's lock.

A write that has locked no page yet takes the refresh for stalled only if another request of the file is held. Seed 7104143
gave `EIO` because the refresh slept briefly at the end of the probe.

A recall restarts up to eight times for a fill on which a local truncation sleeps. With four, seed
6000000621 gave `EIO`. It later failed with eight too, after a series of local truncations during one recall. So after the second restart, the
GETXATTR of a new truncation waits for the end of the drain. That seed now passes.
`PageCacheRace.ALoadSucceedsBesideASeriesOfTruncationsDuringARecall` fails without that wait. It also fails if its thread shows no `ftruncate`,
so by the code a series of truncations through io_uring can still cause the error.

The fix of [bug 582](bug-582-unreachable-shrunk-file-gives-estale.md) had exempted files without an `O_RDWR` descriptor, and is
undone. A concurrent `stat` made the kernel ignore the reader's reply, so it padded each fill up to its old size.

## Tests

The seeds of `kernel_model_test` pass. Two directed tests in `page_cache_race_test.cpp` mark the error as
an expected failure. No script shows the loss on a real kernel.
`EventOrder.NoReaderReceivesTheSmallerSizeOfAnUnreachableFile` covers the refusal. It fails without `withhold_smaller_size`.

With that exemption, `tests/reproducers/mount/unreachable_shrunk_file_returns_zeros.py` had 40 wrong reads of 40 in two
runs. It has none without it.

## Cost

A rare `EIO` or `SIGBUS` instead of a silent loss. If the daemon can reach neither a mount point nor the caller's
descriptors, as after `umount -l`, I/O on such a file that another mount has shrunk fails with `ESTALE` until its last `close`.
A daemon without root whose root directory is locked by a cut writer does the same: an `O_RDONLY` read that returned its data
after 3 s with the exemption gave `ESTALE` after 11 s.

## What remains

That error. `truncate_inode_pages_range` sleeps on the page and clears it after the reply, so only a
failed fill keeps it from being used.

One of 3,000 seeds of the resize workload gave that `EIO`. Seed 6000007482 gives it for the second part of a write. In seed
6000003660, a fault beyond the new end fails because the kernel ignores each refresh during a write.

## Four traced seeds

At 8f69444d, four seeds of `simulate_mounts` gave `EIO` to a load. Each cause has a directed test.

| Seeds | Cause | Test |
|---|---|---|
| 7200013102, 7200016524, 7200016540 | An update applied a size within a page, and its truncation slept on the fill of that page. The fill's lease was queued behind the next writer, so the update was answered after `kShrinkTimeout`. The file then grew before the lease arrived. | `RemoteChange.ALoadOfTheLastPageSucceedsBesideAShrinkAndAnExtension` |
| 7200017211 | The kernel had a larger size than the file, and ignored each refresh during an extending cached write that slept on the fill. The load was beyond the end, so `SIGBUS` was right; a `read` would get a false `EIO`. | `PageCacheRace.AReadBeyondAShrunkEndSucceedsBesideAnExtendingWrite` |

## The last page

`fill_beyond_shrink` now answers the fill of the partial page too. It reads the last block without a lease, which the shard permits only while the file has the change time of
the update's status. The page is dropped before the writer's call returns. The read happens only if such a fill arrives, so other shrinks cost nothing.
The first test above was an expected failure, and passes.

## The limit

**The last page of a file with an `O_RDWR` descriptor.** A valid page accepts a store without a request (`fuse_page_mkwrite` sends none), and the writer has the lease that this store
needs. So the fill must wait. If the file grows first, `truncate_inode_partial_folio` zeroes the new data after any successful reply, so only an error is right. An update
applies such a size only if the file has had no page since it became mappable, and has no request. So the error needs the first load of the file to start during the update.
Never applying that size would give each append after a remote truncation a wrong offset ([bug 397](bug-397-restricted-watcher-misses-size.md)).

**The extending write.** Once the write sleeps on the fill, no reply is right. In Linux 6.12.124, `fuse_change_attributes_i` and `fuse_read_update_size` ignore a
smaller size during `FUSE_I_SIZE_UNSTABLE`. A SETATTR needs the lock that the write holds, and `fuse_do_readpage` pads a short fill with zeros.

A daemon can make that state rarer, but cannot exclude it. The write's GETXATTR precedes `fuse_perform_write`, and confirms the kernel's size. The file can shrink afterwards only if the mount
releases its lease during the call, as `record_announced_request` permits for a WRITE that waits for another lease. The announcement would have to acquire every lease of the
write, and the recall would have to wait for `pass_inode_lock`. A write that sleeps on its buffer would then block other mounts until its session expires.
The error would remain after that expiry, as it does for any lease, so this was not built.
