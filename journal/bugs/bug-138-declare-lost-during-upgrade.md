# Bug 138: `declare-lost` fails in a partly upgraded cluster

Status: fixed.

Found by an independent tester (a model).

## Symptom

The command failed although the outage had ended.

## Cause

A 0.1.0 leader answers the unknown request with an error, which the command treated as fatal.

## Fix

At format version 1, that answer counts as proof that the shard has a leader.

## Tests

`tests/reproducers/operator/declare_lost_fails_during_upgrade.py` passes.

## Cost

None.
