# Bug 6: an append after a killed writer overwrites a record

Status: fixed.

Found by an independent tester (a model).

## Symptom

A writer was killed while its `O_DSYNC` append waited for the save. The next append on that descriptor
replaced another mount's saved record.

## Cause

The applied write raised the daemon's lower bound of the kernel's size, but the kernel keeps its size
after an error. An append below that bound was taken for `RWF_NOAPPEND`.

## Fix

A write that fails after it was applied resets the bound. The flags of the call now decide whenever they
are readable.

## Tests

`tests/reproducers/mount/append_after_killed_writer_overwrites.py` passed in 1 of 1 runs.

## Cost

One read of `/proc` per append while the kernel's size is outdated.
