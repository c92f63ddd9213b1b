# Bug 15: the format is raised while a server is down

Status: fixed.

Found by an independent tester (a model).

## Symptom

A server that was stopped for a rollback returned after the raise, led a shard and served wrong
data.

## Cause

The controller used the last report of a silent server. A server could also stop between its report
and the arrival of the new map.

## Fix

Only a report on an open connection counts. The raise has two steps: the map first announces the
version, which each server writes into its `cluster-map` file, so that an older release no longer
starts there. The version takes effect once all have reported that.

## Tests

`tests/reproducers/operator/format_raised_while_server_is_down.py` passes.
`tests/placement/mixed_release_test.cpp` rolls a server back directly after its report.

## Cost

One more map version, which delays the first mount of a new cluster by some tens of milliseconds by
the controller's intervals.
