# Bug 1090: a waiting truncation keeps stale mapped pages after the expiry

Status: fixed, except for the limit in the [known issues](../../docs/known-issues.md).

Found by trying other waiting calls in the script of [bug 880](bug-880-waiting-rename-keeps-stale-mapping.md).

## Symptom

An isolated mount waits in the truncation of a file with a dirty mapped page. After its expiry and another mount's write, a load returned old data.

## Cause

The kernel suspends the write-back of a file during its truncation. The invalidation at the end of the lease sleeps on the dirty page, and does not
reach the later ones.

No mount option is needed. In the kernel model, the SETATTR also waits for the data of an uncached last page.

## Failed attempts

Both let `watch_truncation` fail the call with `EIO` 1 to 2 s after the lapse of the lease. The script passed with each, and each was undone.

| Condition for the error | Result in the kernel model |
|---|---|
| A page job exists | Seeds 135, 175 and 6003517131 failed. In the last, the job was complete, and `finish_page_job` only waited for the truncation. The other two passed when the attempt was repeated at 5fe77156. |
| That job is also incomplete | Those seeds passed, but 3 of 1,000 resize seeds got the error: 6000000395, 6000000398 and 6000000693. Their sessions expired only afterwards. `SucceedsAfterAnOutageOfAllServers` failed too. |

No other condition can be exact. The daemon must fail the call before the earliest expiry. Until then, it receives the same input during its own isolation as
during an outage of the whole network, which the session survives. So a fix by an error also fails calls that would succeed, as in
[bug 56](bug-056-truncation-fails-after-cut.md).

Invalidating around the dirty pages was rejected: the daemon does not know them, and each would block a thread in `fuse_launder_folio`.

## Fix

The file must have no dirty page from `fuse_set_nowrite` until the reply. In Linux 6.12.124, `do_truncate` requests the file's capabilities before it takes
the inode's lock. If they exist, `notify_change` requests them again under that lock.

1. If the file is mappable and its truncation may wait, the daemon answers the first GETXATTR with a size.
2. It answers the second one correctly, after `exclude_pages`. So no REMOVEXATTR follows.
3. Fills wait until the SETATTR is answered, unless a refresh sleeps on them.

The first version held the fills until `pass_inode_lock` returned. It deadlocked in 6 of 1,500 resize seeds. Now a fill waits only until the thread
sleeps and its requests have arrived.

The kernel stack identifies a truncation of io_uring or a 32-bit program. An extension can still miss these steps if its mount runs out of space just after
the GETXATTR. In a cut it then takes the space of its last page from the overdraft credit, without a request ([bug 3026](bug-3026-cut-discards-overdraft-store-to-private-mapping.md)).

Any other truncation that misses them gives `EIO` if it blocks the invalidation after the lapse of the lease, as in the second failed attempt. No page stays.
That needs a credit that is used up.

## Cost

A cached write sends the same GETXATTR, so the daemon reads the number of the system call. `may_truncation_wait` avoids that for an unshared file of up to 16 MiB whose
blocks are in memory. A truncation of any other file with an `O_RDWR` descriptor costs one more request and the file's cached pages.

## Tests

`tests/reproducers/faults/waiting_rename_keeps_stale_mapping.py --sync-always --truncate` and `WaitingTruncation.KeepsNoStalePageAfterTheExpiry` were
expected failures. `SucceedsAfterAnOutageOfAllServers` still passes, and `KeepsNoStalePageIfItsCallIsUnknown` covers the error.
`StoreOverdraft.CreditCoversTheLastPageOfAnExtendingTruncationInACut` covers the credit.

## What remains

`FullFileSystem.ExtensionsBeyondTheGrantAndTheCreditSucceedAfterAnOutageOfAllServers` is the expected failure. The grant covers each of 136 extensions at its GETXATTR, and the outage starts before
their SETATTRs. The grant and the overdraft credit cover 82 of them, and 54 give `EIO`. Only the kernel model has shown that.

An attempt made `may_truncation_wait` true for each file with reserved pages and a partial last block, whatever the grant. That test then passed. But each truncation of such a file dropped its
pages, and so exposed it to [bug 11](bug-011-direct-read-into-mapping.md) on one mount without a fault. Beside a loop of `ftruncate`, `process_vm_writev` into a mapping lost 6 to 11 of 20 MiB in 3 of 3 runs,
and nothing in 3 runs without the attempt. Lost data is worse than the false error, so it was undone. A page can also be reserved after the GETXATTR, so a complete fix would drop the pages at every truncation.
