# Bug 3044: status calls hung replica healthy

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`admin status` calls a replica with a hung disk healthy, so the operator stops the next server and saves block.

## Tests

`tests/reproducers/core/status_calls_hung_replica_healthy.py`
