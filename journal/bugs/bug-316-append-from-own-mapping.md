# Bug 316: an append from its own mapping saves wrong data

Status: fixed.

Found by an independent tester (a model).

## Symptom

A cached append whose buffer maps the same file stored copies of its first page.

## Cause

At an outdated size, the kernel overwrites the source pages before it has copied them.

## Fix

If the appender has mapped the file, an append at an outdated size is refused with `EINTR`, as in
[bug 66](bug-066-cached-append-at-old-offset.md).

## Tests

`tests/reproducers/programs/append_from_own_mapping_saves_wrong_data.py` passed in 3 of 3 runs.

## Cost

That `EINTR`, and a list of the caller's mappings for each cached append that has to wait.

## Failed attempts

Letting the writer's own fills wait like others did not help.
