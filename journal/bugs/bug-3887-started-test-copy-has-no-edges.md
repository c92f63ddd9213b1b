# Bug 3887: a copy that has run as a test still gets no edges when it replaces the cluster

Status: fixed. It was a remainder of [bug 3444](bug-3444-restored-test-copy-has-no-edges.md).

Found by an independent tester (a model).

## Symptom

After `restore --replace`, no site has edges, and saves wait for the datacenter.

## Cause

The fix of bug 3444 changed only the `cluster-map` files. A test that has started has also stored its empty sites in each shard, and the leader loads that map.

## Fix

The first leader of each shard applies `remove_test_sites` too, before the cluster file.

## Tests

`tests/reproducers/operator/restored_test_has_no_edges.py` fails without the fix.

## Cost

None.
