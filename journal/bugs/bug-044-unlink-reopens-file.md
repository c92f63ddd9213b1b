# Bug 44: an unlink opens a file beneath a closed ancestor

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

A restricted descriptor got `EACCES` after a `chmod 700` of the directory, and read a later secret once the
file was unlinked.

## Cause

An orphan has no ancestors, so any session that referenced it could reach it.

## Fix

The mount that removes the last name stores the mode, owner and ACL of each ancestor that not everybody can
search in the orphan. The shard checks them. The shard cannot derive them itself: the directories may be
deleted too, and folding can hide a move into a closed one. Beyond 2 KiB of distinct ancestors, only the owner
is admitted.

## What remains

An unlink by a mount before 0.3.0 records nothing.

## Tests

`ReachedObject.IsReadableAfterItsUnlinkOnlyIfItWasReachableThen` failed on 0.2.0 and passed with the fix.
`tests/reproducers/permissions/unlink_reopens_file_beneath_closed_ancestor.py` showed the bug on 0.2.0 for the
tester, and passed in one run with the fix.

## Cost

A field of format version 3. Each unlink of a file whose creation has been sent walks its cached ancestors,
which is on the path of a build.
