# Bug 3443: `fsck` and `declare-lost` take the answer of one server for that of another

Status: fixed.

Found by an independent tester (a model), who read the code of 0.4.0. A developer (a model) confirmed it.

## Symptom

The host name of a dead server leads to another server. `fsck` compares that one twice and prints `clean`, and `declare-lost` refuses because the dead server "answers".

## Cause

Only Raft connections named their destination (bug 3305).

## Fix

Checks, surveys of replicas and the probe of `declare-lost` set `Message.destination_server_id`. Any other server closes the connection.

## Tests

`tests/reproducers/operator/commands_trust_wrong_server.py`

## Cost

None. A server of 0.4.0 ignores the field.
