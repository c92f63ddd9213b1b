# Bug 881: a pending `rename` makes a cut discard the stores to a private file

Status: fixed.

Found by an independent tester (a model).

## Symptom

A file that only one mount uses has a dirty mapped page. Its office is cut off with healthy edges, and the mount renames an
ancestor within a shared directory. After the expiry the store is discarded, and the `rename`, `msync` and a later `mkdir`
fail with `EIO`. Such a cut may discard only stores to a file that another mount also uses (G26). This predates 0835e85b.

## Cause

By the code: the `rename` is a pending mutation, and blocks the directory's access key until its commit. The write-back at the
end of the lease waits for that key in `LeaseCheck::require_pins`, so it never reaches the edges. `handle_rename` writes back
first only for a move between directories.

## Failed attempts

Every rename of a directory was made to write back all mapped files first. That fixed this script and the remainder of bug 880.
It was undone, because an independent tester (a model) showed four regressions:

- A direct read into an unrelated mapping silently lost 1 to 8 MB in 5 of 6 runs, as in bug 11.
- A private rename waited 24 s for a dead mount that had an unrelated mapped file open.
- Beside a dirty mapping of 256 MiB, the rename of an empty directory took 2 to 12 s instead of 0.3 s.
- In a short cut with a contended mapping, a private rename and a later private save blocked.

## Fix

A write-back waits for no pending change of an ancestor. That call has not returned and nothing can observe it, so each store may be
ordered before it. Recovery can apply the write-back without it: the session holds the pins of the old path until the change is committed.
The first plan exempted only a rename within one parent, but the argument covers a move, `chmod` and `chown` too, and needs no flag.

## Tests

`tests/reproducers/faults/pending_rename_discards_private_stores.py` failed before and passes.
`MappingCut.AWriteBackBeneathAPendingRenameIsSavedOnTheEdges` is the same case in the simulator.
