# Bug 3046: status calls damaged shard healthy during upgrade

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

During an upgrade from 0.3.0, `admin status` called a damaged shard healthy.

## Cause

The report came from the leader alone. One of 0.3.0 collects no `StoreHealth`, and a new leader has none for up to a second.

## Fix

`admin status` asks each healthy replica whose store the report omits. A damaged replica is not listed as healthy, and `--wait` waits for its repair.
If only an upgraded peer can repair it, the output names the next server to upgrade.

## Tests

`tests/reproducers/leads/status_calls_damaged_shard_healthy_during_upgrade.py`.

## Cost

A follower of 0.4.0 under a leader of 0.3.0 still cannot report its damage.
