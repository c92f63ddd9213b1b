# Bug 3088: deleted inodes stay allocated

Status: partly fixed. The rest is open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

Deleted inodes stay allocated after two mounts have moved directories concurrently.

## Cause

A readable placeholder holds a reference to its object until the kernel forgets the placeholder, which happens only at the next lookup of its name. `release_orphan` looked for the
object's own id, which the kernel had already forgotten.

## Fix

At the second report of an orphan, its placeholders drop their references and answer no further request. That left one inode in 5 of about 140 runs. So a removed file is now pruned even if no
name of it is recorded, and a directory is pruned or looked up again at each later report. All 84 runs then passed.

## Failed attempt

Pruning the idle subtree of a directory at each later report, and repeating its lookup, left 3 inodes allocated in one run of the script. That was undone.

## What remains

By the code, a kernel before 6.18 cannot prune a dentry whose name is unknown. The script stays a `race`, because 84 runs do not exclude a rarer leak on later kernels.

## Tests

`tests/reproducers/mount/deleted_inodes_stay_allocated.py`

## Cost

Such an inode is freed after about 4 s. Each reported orphan scans the mount's readable placeholders.
