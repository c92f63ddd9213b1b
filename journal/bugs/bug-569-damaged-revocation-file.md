# Bug 569: a damaged `--revocation-file` keeps a server from starting

Status: fixed.

Found by an independent tester (a model).

## Symptom

After one flipped bit the server exited, although its peers and its shards had the list.

## Cause

Damage was treated like an unknown format.

## Fix

A server or mount logs a file that fails its checksum, treats it as lost, and writes it again. An intact file of another
format is still refused.

## Tests

`tests/reproducers/operator/damaged_revocation_file_stops_server.py` was an expected failure, and passes.

## Cost

A restore in which every such file is damaged has the effect of bug 39.
