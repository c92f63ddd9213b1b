# Bug 451: a node aborts when connections use up its file descriptors

Status: fixed.

## Found by

A developer (a model) who reviewed each `CHECK`.

## Symptom

A server and an edge aborted with `Too many open files` when they opened the next log segment.

## Cause

The listener accepted connections up to the limit.

## Fix

It closes a connection whose descriptor lies in the highest quarter of the limit, and logs that.

## Other checks

By the code, an I/O error or an exceeded disk quota still ends a node, as does a record that passes its checksum and
is malformed. So does a limit that is too low for the node's own files.

## Tests

Both cases of `tests/cluster/test_descriptor_limit.py` failed before the fix, and pass.

## Cost

A node accepts a quarter fewer connections.
