# Bug 22: a killed utimensat of a hot file overwrites later times

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

The times of a killed call on a cut mount replaced those of a later, committed call.

## Cause

A writer of a hot file held the status in shared mode, so nothing ordered its cancelled change against later
ones.

## Fix

No file becomes hot. A time change needs the exclusive lease, whose release follows its commit. The servers
still merge the changes of mounts that hold a hot file of 0.2.0, and recall them at the first request for it.
Merging only calls that set the current time was considered, but a late one would still advance the times.

## Tests

`HotFile.ACancelledChangeDoesNotOverwriteALaterOne` failed on 0.2.0 and passed with the fix.
`tests/reproducers/leads/killed_utimensat_overwrites_later_times.py` showed the bug on 0.2.0 for the tester,
and passed in one run with the fix. The assertions that a change takes one round trip and waits for no cut
office were replaced.

## Cost

Mounts that set the times of one file take turns, as in 0.1.0. [Hot files](../hot-files.md) has the earlier
measurements. A cut office delays such a call until its expiry. This touches the hits in a shared ccache
directory.
