# Bug 546: `warmup` by another user loads only a part of the data

Status: fixed.

Found by an independent tester (a model).

## Symptom

It reported 91.6 MiB as cached, and a read then downloaded over 70 MB.

## Cause

For a user who does not own the mount, the daemon loads only files that the kernel knows. It silently skipped those
that the kernel had forgotten since the listing.

## Fix

The reply names those files. The command looks each up again and repeats the request, or fails after 20 attempts.

## Tests

`tests/reproducers/operator/warmup_of_other_user_skips_files.py` failed before the fix, and passed in one run with
it.

## Cost

The command keeps the name of each listed path in memory. Not measured.
