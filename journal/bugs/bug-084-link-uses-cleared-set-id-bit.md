# Bug 84: `link` gives `EPERM` for a cleared set-id bit

Status: fixed.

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

## Limit

`linkat` of a descriptor walks no path to the file, and can still use the old bit. With `--descriptor` the script shows
that, as an expected failure.

## Resolution

`safe_hardlink_source` (fs/namei.c) reads `i_mode` without a request, and only a reply with attributes sets it. So that reply now precedes the
end of the write. A cached write or `fallocate` clears the bits in the empty SETATTR that the kernel sends first, as ext4 does. A direct write
sends none, so its reply waits for one refresh. The script passes with `--descriptor`, also with `--cached` and `--extend`.

The names are still expired. That covers a refresh which is skipped or overtaken, and a cached write through io_uring, for all calls but `linkat` of a descriptor.
