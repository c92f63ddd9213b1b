# Bug 333: a server that has used its overdraft cannot be replaced

Status: open.

Found by an independent tester (a model).

## Symptom

`replace-server` did not finish although the new disk was as large as the old one.

## Cause

The shards of the old server exceed its capacity by the overdraft, which a destination does not get.

## Fix

None yet. Including the overdraft in `SpacePool::has_capacity` and `has_capacity_for_used_bytes`
made the script pass in one run.

## Tests

`tests/reproducers/operator/overdraft_blocks_server_replacement.py` is an expected failure.
