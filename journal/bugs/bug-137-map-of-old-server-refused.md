# Bug 137: an upgraded server refuses its `cluster-map`

Status: fixed.

Found by an independent tester (a model).

## Symptom

A server that had joined with 0.1.0 did not start after its upgrade.

## Cause

An old release stores a newer map under its own format line, and the new one required both to agree.

## Fix

Any supported line is accepted, and the file is rewritten with the right one.

## Tests

`tests/reproducers/operator/upgrade_refuses_map_of_old_server.py` passes. So do
`tests/config/stored_cluster_map_test.cpp` and `tests/cluster/test_mixed_releases.py`.

## Cost

None.
