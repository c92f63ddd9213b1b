# Bug 3687: a damaged `FORMAT` file retires an intact log and store

Status: fixed.

Found by an independent tester (a model).

## Symptom

After one flipped bit in that file, a shard with one replica does not start. The manual's action names a directory that does not exist.

## Cause

A checksum mismatch or a missing file moved all of `current` to `damaged/`. Only a read error rewrote the file.

## Fix

All three rewrite it. The segments and tables have versions of their own.

## Tests

`tests/reproducers/faults/damaged_format_file_retires_intact_replica.py`. `StorageDirectoryTest.DamagedOrMissingFormatFileRetiresNothing` replaces the two cases
of `DamagedFileTest` that expected the retirement.

## Cost

A store whose `FORMAT` was missing no longer counts as a reference once it has a table, because the time of that file is lost.
