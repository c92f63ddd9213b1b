# Bug 12: an empty server is listed as healthy

Status: fixed.

Found by an independent tester (a model).

## Symptom

A script replaced one disk after another, each once `admin status` listed the server as healthy, and
so erased every replica.

## Cause

A leader counted a follower for 2 s after its last reply, and `admin status` showed reports that
were up to 1 s old.

## Fix

For `admin status` and `status`, each leader starts a new heartbeat round, and lists only the
followers that answer it and are not absent. The root shard asks all shards for each request. A
closed connection ends both `healthy` and `up` at once.

## Tests

`tests/reproducers/operator/admin_status_lists_empty_server_as_healthy.py` passes.
`tests/placement/report_test.cpp` covers a power loss, which closes no connection, for both
commands.

## Cost

Both commands take up to 1 s longer while a follower has just fallen silent, and `admin status` up
to 3 s while a shard has.

## Limit

The metric `shard_healthy_replicas` can still lag by 2 s after a power loss, and so can a leader of
an earlier release.
