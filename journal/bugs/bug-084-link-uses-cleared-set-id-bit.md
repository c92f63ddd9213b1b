# Bug 84: `link` gives `EPERM` for a cleared set-id bit

Status: fixed, except for the limit in the [known issues](../../docs/known-issues.md).

Found by an independent tester (a model).

## Symptom

A user wrote to another user's 04777 file, and could not link it until a `stat`.

## Cause

`may_linkat` reads the kernel's mode even while it is invalid.

## Fix

A write or `fallocate` that clears such a bit expires the names of the file, so the next path walk
updates the mode.

## Tests

`tests/reproducers/permissions/link_uses_cleared_set_id_bit.py` passes.

## Cost

See [bug 323](bug-323-set-id-write-stalls.md).

## Resolution

`safe_hardlink_source` (fs/namei.c) reads `i_mode` without a request, and only a reply with attributes sets it. So that reply now precedes the
end of the write. A cached write or `fallocate` clears the bits in the empty SETATTR that the kernel sends first, as ext4 does. A direct write
sends none, so its reply waits for one refresh. The script passes with `--descriptor`, also with `--cached` and `--extend`.

Two cases remained.

- The empty SETATTR cleared the bits only for a list of write calls, which lacked io_uring and 32-bit programs. Only `chown(-1, -1)` sends the same
  request, so now every call except a `chown` clears them. The script passes with `--descriptor --cached --io-uring`, and failed before.
- A direct write skipped its refresh beside another one, and did not repeat one that the kernel had ignored. It now refreshes until it has read the new
  mode back, up to ten times. `ADirectWriteRepeatsAnIgnoredRefreshOfItsClearedSetIdBit` tests that.

## Limit

A direct write sends no SETATTR, and holds the lock that one needs. `fuse_change_attributes_i` (fs/fuse/inode.c, Linux 6.12) ignores every other reply if
`attr_version` has advanced since its request. So no number of attempts is certain to succeed, and an unbounded number could stall the write. After ten,
the expired names still cover all calls but `linkat` of a descriptor. No script has reached this case.

## Test of what remains

`EventOrder.ADirectWriteReturnsOnlyAfterTheKernelHasClearedItsSetIdBit` is an expected failure. Its kernel ignores every refresh.
