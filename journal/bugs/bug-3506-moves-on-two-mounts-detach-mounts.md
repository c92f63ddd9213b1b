# Bug 3506: a mount point is detached while two mounts move its directory

Status: open.

Found by an independent tester (a model), in the fixes of bugs 500 and 595. The build before them loses a mount within 1 s.

## Symptom

Processes on two mounts rename and exchange six directories, each with a tmpfs beneath it, while others call `readlink`, `statfs` and `listxattr` on their names. One tmpfs disappeared in 3 of 5 runs.

## Cause

Not established. `find_mounts` compares an earlier mount table with the present name, which a local rename can change in between. An old entry of `unmovable_directory_ids_` may also let the kernel
invalidate the dentry. No fix was tried yet.

## Tests

`tests/reproducers/programs/moves_on_two_mounts_detach_mounts.py`
