# Bug 3424: a waiting `rename` blocks the other renames between directories of its mount

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A `rename` between a mount's own directories waited 24.6 s while another of its renames waited for a cut mount. A rename within one directory took no time.

## Cause

`lock_rename` takes `s_vfs_rename_mutex` for each rename between two directories, before the lookups of both names, and holds it until the reply to RENAME. The second call sends no request.

## Options

None was built. Only a reply frees the mutex. Success needs the lease, and any other error than `ESTALE` reaches the program. After `ESTALE` the kernel repeats the call once. Its path walk could then wait outside the
mutex, but a call with two single names and directory descriptors has no walk, and any further race would give a false `ESTALE` (bug 72). See also bug 675.

## Tests

`tests/reproducers/sharing/waiting_rename_blocks_other_renames.py` is an expected failure.
