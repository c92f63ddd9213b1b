# Bug 3059: fsck restarts damaged follower

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`fsck` restarts a damaged follower's server again and again, can stop the shard, and prints `clean`.

## Tests

`tests/reproducers/core/fsck_restarts_damaged_follower.py`
