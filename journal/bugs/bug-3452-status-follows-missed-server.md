# Bug 3452: `admin status` takes its placement from a server that a restore has missed

Status: fixed.

Suspected by an independent tester (a model), in 0.4.0. A developer (a model) reproduced it.

## Symptom

`admin status` surveyed the servers of the abandoned history, and advised to start or declare lost one that the restored cluster lacks.

## Cause

`run_survey` adopted the map with the highest version, whatever its cluster id.

## Fix

A map that replaces the cluster of another one takes precedence over it. The survey is then repeated, and ignores what the replaced cluster's servers say about their shards.

## Tests

`tests/reproducers/operator/status_follows_missed_server.py`

## Cost

None.
