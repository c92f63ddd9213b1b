# Bug 3046: status calls damaged shard healthy during upgrade

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

During an upgrade, `admin status` calls a damaged shard healthy.

## Tests

`tests/reproducers/leads/status_calls_damaged_shard_healthy_during_upgrade.py`
