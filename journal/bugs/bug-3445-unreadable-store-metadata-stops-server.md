# Bug 3445: one unreadable sector in a store's metadata makes its server exit at every start

Status: fixed.

Found by an independent tester (a model).

## Symptom

A sector of a table's footer or index, the MANIFEST, `CURRENT`, `IDENTITY`, `cluster-map` or `identity.toml` gives `EIO`. The server exits at each start, so all its shards lose a replica.

## Cause

Only logs and record files counted a lasting `EIO` as damage.

## Fix

- A table is rebuilt from its readable pages, if checksums prove all its records.
- The error names a file, which is then read by the rule of bug 3340. An unreadable `IDENTITY` is deleted, and any other file retires the store.
- `current/retired-store` links to that file. If it becomes readable before the new store has applied an entry, the server restarts and moves the old one back.
- An unreadable `cluster-map`, `identity.toml` or revocation file counts as one that fails its checksum.

## Tests

`tests/reproducers/core/unreadable_store_metadata_stops_server.py`, `tests/reproducers/faults/read_errors_at_start_retire_intact_logs.py --stores`, and two cases of `StorageDirectoryTest`.

## Cost

Each unreadable file delays the start by 2 s.
