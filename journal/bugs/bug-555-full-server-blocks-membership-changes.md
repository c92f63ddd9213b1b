# Bug 555: a leader with a full disk blocks membership changes

Status: fixed.

Found by an independent tester (a model).

## Symptom

After other files had filled the disk of shard 0's leader, `replace-server` left it `draining`.

## Cause

A server gives its replicas only a map that it has stored. Its log still had preallocated space, so it kept leading
with the old placement.

## Fix

While a server cannot store a map, its replicas hand over and do not campaign. It tries again every 5 s.

## Tests

`tests/reproducers/operator/full_server_blocks_membership_changes.py` failed for the tester, and passes with the fix.

## Cost

A shard none of whose servers can store a new map elects no new leader until one of them can.
