# Bug 53: a directory that was moved into place gives `ENOENT`

Status: fixed.

Found by an independent tester (a model).

## Symptom

A thread that polled the name got `ENOENT` for 9 s after the move.

## Cause

The record that a name was absent during a restart is renewed by the GETATTR of its parent. Another
thread's `stat` gave those attributes a timeout, so a later call used the record of an earlier one.
`has_moved_entry`, which should have prevented that, had no caller.

## Fix

The attributes of a directory get no timeout while it has such a record.

## Tests

`tests/reproducers/mount/moved_directory_reported_absent.py` passes.

## Cost

Walks through that directory send a GETATTR for up to 10 s.
