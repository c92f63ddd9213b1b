# Matching ext4

All runs shared a 32-core machine with other builds, at load averages of 60 to 95. Their durations
say nothing about speed.

## What each method found

| Method | Found |
|---|---|
| pjdfstest | Nothing. It ran 8,798 checks at first and 8,827 on ext4, because it enables the checks of `ctime` after `rename` by file system name. With the name set to `EXT4`, all pass. |
| fsx, fsstress | Nothing. |
| Real programs | Nothing. |
| Reading the code | `st_blocks` was the size, `SEEK_HOLE` saw no holes, a punch wrote zeros and failed above 8 MiB, and `fallocate` reserved nothing. |
| Differential test, first 12 seeds | The stale owner below. `fallocate` kept set-id bits if the caller could write only through its descriptor. |
| A script of unusual calls, on ext4 and on a mount | An append kept `security.capability`. The attribute name `user.` was accepted. Most rows of the differences in `docs/posix.md`. |

The external suites miss these because they use one mount or one user, or ignore results. After the
fixes, 46 seeds of 1,500 calls showed no difference. That was premature: only 16 of them set file
capabilities. Two of the next 34 showed that root's `fallocate` cleared the set-user-id bit of such
a file, because the empty SETATTR that precedes it looks like `chown(-1, -1)`. With that fixed, 45
seeds pass, including those two.

fsx and fsstress ran for 30 minutes twice, before and after the fixes of the stale owner and of
file capabilities. The first run had 537,416 and 930,297 operations; `docs/posix.md` has the second.

## Holes

`stat` needs the number of allocated blocks, and must not cost a request.

| Option | Assessment |
|---|---|
| A block count in the status, and a request for `SEEK_HOLE` | A writer that replaces an uncached block does not know whether it was a hole, so it cannot keep the count. Each seek also needs a flush and a round trip. |
| The complete extent map in the status | Exact, but every epoch carries the status, so random writes to a large sparse file cost quadratic traffic. |
| At most 64 holes in the status (chosen) | Dense files pay nothing. A hole that is dropped from the list counts as data, which `SEEK_DATA` permits. |

Only the third was built. The list cannot also serve as the command to erase blocks: folding keeps
only the last status, in which a punched hole may have been partly refilled or dropped. So a change
has `punched_blocks`, which fold as a union. The list is not charged; it has at most 128 integers.

## Reservations

Extending the size made `fallocate -l 1T` succeed on any file system, and the writes fail later.
Storing zeros would reserve nothing either, because a client charges an uncached block in full when
it replaces it. Instead the file holds an amount, `reserved_bytes`, which is part of its cost. A
write lowers it by its worst-case cost, and charges only the rest to the grant. The shard's rule,
that growth may not exceed the charge, needed no change.

The amount has no offsets. A repeated `fallocate` therefore adds to it only up to the cost of all the
file's unwritten blocks, and a truncation or punch lowers it to that cost.

## The stale owner

After `chown` on one mount, the new owner's `chmod` on the other failed with `EPERM`. The recall had
invalidated the attributes, but the kernel refreshes them only for a permission check on that inode.
`chmod` compares the cached owner, and the valid dentry spared the lookup. The `chmod` program hides
this, because it calls `stat` first.

The daemon never sees the refused call, so the recall of an access key now also expires the inode's
names. That costs 24 bytes per kernel inode, and one lookup after another mount's `chmod`, `chown`,
`link` or `rename`. Writes recall only the status key, and are unaffected.

Calls on a descriptor walk no path, so `fchmod` still sees the old owner, and `sendfile` and page
faults see the old size. Refreshing the attributes eagerly would need the lease that was just
recalled. These remain as documented differences. The old owner's `fchmod` is refused, because the
daemon repeats the check after it waits for the lease.

## File capabilities

The first guess was that the kernel never removes `security.capability` under `HANDLE_KILLPRIV_V2`.
The regression test showed that it does for cached writes, `O_TRUNC` and `fallocate`, and misses only
direct writes, which appends use. The client library now removes it in the mutation that changes the
content, on every path, because the servers refuse such a change from a restricted credential
otherwise.
