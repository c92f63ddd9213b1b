# Bug 207: a server accepts the disk of an earlier cluster with the same name

Status: fixed.

Found by an independent tester (a model).

## Symptom

A server started with the disk of a trial cluster, led, and served wrong data.

## Cause

`identity.toml` holds only the configured name, and terms and indexes repeat.

## Fix

See [bug 205](bug-205-returning-server-undoes-restore.md).

## Tests

`tests/reproducers/operator/server_accepts_disk_of_cluster_with_same_name.py` passes.

## Cost

That server stays `down` until its data directory is emptied.
