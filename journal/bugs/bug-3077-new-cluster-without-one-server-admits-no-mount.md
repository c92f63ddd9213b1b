# Bug 3077: new cluster without one server admits no mount

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A new cluster that loses one server early admits no mount, even after `declare-lost`.

## Tests

`tests/reproducers/scale/new_cluster_without_one_server_admits_no_mount.py`
