# The space that cached pages need

## Problem

Six bugs on a full file system had two causes.

1. **A recall of space used the drain of a lease recall.** A drain waits until each `write` of the file has returned,
   because another mount may change the file next. But that write was waiting for the recalled space, so only a probe
   ended the wait: 1 s and two scans of all threads ([93](bugs/bug-093-runaway-threads.md)). For the same reason, neither
   a page fault ([361](bugs/bug-361-read-of-holes-causes-enospc.md)) nor the shard
   ([891](bugs/bug-891-waiting-holder-causes-enospc.md)) could wait for the drain.
2. **A cached write obtained its space after its copy.** Its pages were then valid without space
   ([592](bugs/bug-592-stores-beside-refused-writes.md), [594](bugs/bug-594-stores-after-refused-writes.md)), or dirty
   with the data of a failed call ([651](bugs/bug-651-refused-write-overwrites-saved-data.md)).

## A release keeps the lease

No other mount gets the file, so a recall of space needs nothing that the kernel's own eviction does not do. The mount
marks the blocks that hold space, drops their pages, and frees the blocks that nothing has reserved again meanwhile. It
postpones no request. It skips the one page that a waiting WRITE may have locked, and keeps the space of that block, so it
need not find out whether the page is valid. A wrong guess of that had caused [bug 655](bugs/bug-655-refused-write-erases-remote-write.md).

A release thus depends on no call that waits for space, except a truncation or a write-back. So every other call can wait
for it, and so can the shard: a session confirms its flush only after it has returned the released space. While a
truncation or write-back waits for space, the session confirms at once. A shard also stops waiting for the grant of a
session that starts to wait. That change alone had made bug 891 more frequent; the later confirmation now covers it.

| Longest call in `full_file_system_starts_unbounded_threads.py` | |
|---|---|
| Drain | 4.8 to 11.1 s |
| Drain with faster recalls or probes | 4.9 to 7.1 s |
| Release | 0.2 s, in a first run at a load average of about 50 |

The first version had a livelock, which 3 of 2,000 seeds of the kernel model showed when all had a capacity of 512 KiB. A
call that reserves twice lost its first part at each recall, got the same space for the second, and was never refused.
Waiting calls now renew their reservations when a release starts.

A WRITE that waited for space used to end its announcement, so that a drain passed it at once. Another mount could then
resize the file under its pages, which gave `EIO` in seed 6000000161. A drain now waits for that WRITE until its probe.

Before Linux 6.16, a release must still pass the lock of the inode, behind which the kernel can queue a write-back. If no
request names the holder of that lock and it sleeps for 1 s, the probe remains.

## The announcement reserves the write

The GETXATTR before a cached write now reserves the pages below the file's size, as a fill does, and fails the call
before its copy if it cannot. The range comes from the registers of the waiting caller, which the previous fix of bug 651
already read. That fix, which dropped the pages before each such write, is deleted. A file whose blocks are all known to
be stored needs no range, so a file that the mount has written in order costs no read of `/proc`.

A spliced or asynchronous write, or one of a 32-bit program, has no known range. It holds the space of one request,
1 MiB, at its announcement and again at each WRITE. Without that space it may
still be an overwrite that needs none, so it proceeds: one file at a time, after its pages are dropped, and covered by the
overdraft. With the overdraft exhausted, it proceeds only if the whole file is stored or preallocated.

Such a write can sleep on its buffer with that space. The shard then waited for the timeout of its recall, so each `ENOSPC` of
another mount took 12 s. If a release has probed the write as stalled, it now continues without the space, under the same limits. It
keeps the space while another file has such a write or the overdraft is exhausted, and if its range is known. The mount then tells the shard not to wait for it.

| Rejected | Reason |
|---|---|
| Shorten a refused write to what is reserved | The kernel has already copied the rest, and a dirty page after the hole would still apply it. |
| Hold 1 MiB before each WRITE, without any range | Only a short count stops a call before its next part, and that cuts off copied data. Overwrites would also fail on a full file system. |
| Complete each refused write from the overdraft | Programs without mappings would exhaust it, and reads of holes then fail. Only a write into a dirty page is completed ([bug 651](bugs/bug-651-refused-write-overwrites-saved-data.md)). |
| Reserve the upper bound of a `sendfile` | Its count is often 2 GiB, which would refuse small copies. |
| Record in the status whether a file has holes | The listed holes omit the tails of blocks, and stored files would lack the new field. |

## Cost

A cached write into holes is now accepted or refused as a whole. Before, one of several MiB could return a short count.

Each cached write to a file that may have holes reads `/proc`. In three runs of a `-O1` build at a load average of about 200,
the median overwrite of 4 KiB took 164, 167 and 212 µs in a sparse file, and 126 to 133 µs in one without holes.
