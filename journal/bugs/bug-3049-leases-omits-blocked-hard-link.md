# Bug 3049: `admin leases` lists one name of a hard-linked file

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`admin leases` lists one name of a hard-linked file, although a cut blocks all.

## Cause

A shard reported only the first directory of a file, and the command kept one lease and one name for each inode.

## Fix

The shard reports each directory that the holder does not have itself, and the command prints every name of the file in each.

## Cost

None. A leader of 0.4.0 still reports one directory.

## Tests

`tests/reproducers/operator/leases_omits_blocked_hard_link.py`
