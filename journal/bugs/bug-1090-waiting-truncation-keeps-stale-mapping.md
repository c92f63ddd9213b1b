# Bug 1090: a waiting truncation keeps stale mapped pages after the expiry

Status: open.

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

## Design

This is no limit of FUSE. The file must have no dirty page from `fuse_set_nowrite` until the reply. The steps follow the source of Linux 6.12.124, and are not implemented.

1. If the file is reserved and has pages, answer the truncation's GETXATTR for the capabilities with a size. That request precedes the inode's lock,
   so holding fills there could deadlock with a write that faults on its buffer.
2. `setattr_prepare` then sends a REMOVEXATTR, under that lock and before `fuse_set_nowrite`. Answer it after `exclude_pages`.
3. Hold the fills until the SETATTR is answered or `pass_inode_lock` returns. A fill on which a refresh sleeps must still be admitted, so a store to its pages
   remains a case to solve.

Each truncation of a file with an `O_RDWR` descriptor would cost a write-back and two more requests. A cached write sends the same GETXATTR,
so each would need a read of its system call, which `is_ready_for_write` now avoids. That cost is not measured.

## Tests

`tests/reproducers/faults/waiting_rename_keeps_stale_mapping.py --sync-always --truncate` and `WaitingTruncation.KeepsNoStalePageAfterTheExpiry` are
expected failures. A fix must also pass `WaitingTruncation.SucceedsAfterAnOutageOfAllServers`.
