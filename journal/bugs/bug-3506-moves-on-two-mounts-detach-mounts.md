# Bug 3506: a mount point is detached while two mounts move its directory

Status: fixed.

Found by an independent tester (a model), in the fixes of bugs 500 and 595. The build before them loses a mount within 1 s.

## Symptom

Processes on two mounts rename and exchange six directories, each with a tmpfs beneath it, while others call `readlink`, `statfs` and `listxattr` on their names. One tmpfs disappeared in 5 of 8 runs.

## Causes

The kernel detaches the mounts if a revalidation does not return the inode of its dentry. A log of all lookups showed the first two causes. The others follow from the code.

1. A revalidation waited while its dentry left the name, and its directory regained that name on the servers. The reply recorded the name again, although a revalidation moves no dentry. Later ones were then attributed to the wrong directory.
2. An update that ended after the directory had regained its old name counted as failed. The next move of that directory then gave up its mounts.
3. A revalidation holds no lock, so it can arrive after a local `rename` has moved its dentry. It got the answer for the old name.
4. `find_mounts` compares a mount table with the old and the present name. The directory can have had a third name during the scan.

## Fix

1. Such a reply records nothing and has no timeout.
2. Each update that reaches the current path withdraws the failure.
3. A local rename of a directory with mounts beneath it is answered behind a fence, once every runnable thread has run and the kernel's queue is read (`mount_moves.cpp`).
4. A directory that was once on the path of a mount stays so, until a scan finds no mounts beneath it.

With only the last two, a mount was detached in 6 of 8 runs.

A rename learns of mounts from an earlier scan, or scans if its name has no timeout. So by the code, the third race remains for a name whose timeout has just been renewed, if another mount has never moved that directory.
It needs a thread that is preempted between finding the expired dentry and sending its LOOKUP, throughout that renewal and the RENAME. `--control` has not shown it. Closing it would add a scan of `/proc` to each rename of a directory.

## Tests

`tests/reproducers/programs/moves_on_two_mounts_detach_mounts.py`

## Cost

A rename of a directory whose name has no timeout scans the mount tables. With mounts beneath it, it also scans all threads, and walks through its parents wait meanwhile.
