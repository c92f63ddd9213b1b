# Bug 3662: the close of an io_uring direct descriptor saves no later mutation

Status: a limit of FUSE.

Found by an independent tester (a model), in the fix of [bug 3017](bug-3017-close-of-io-uring-direct-descriptor-saves-nothing.md).

## Symptom

A ring creates a file in its file table and writes it. The program renames the file, the ring closes the entry, and the mount is killed. Other mounts see the old name.

## Cause

Only the changes through that entry save before they return. Its close covers no other mutation.

## Proof

The kernel drops the entry without a FLUSH, and does not wait for the RELEASE. So the daemon can neither delay nor fail that close. It would have to save
each mutation of the mount before its reply while such an entry may exist. Each open file that has had a FLUSH may be one, so builds would lose their local speed.

## Tests

`tests/reproducers/faults/direct_descriptor_close_loses_rename.py`
