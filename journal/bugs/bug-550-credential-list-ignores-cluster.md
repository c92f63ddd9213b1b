# Bug 550: `credential list` does not ask the cluster

Status: fixed.

Found by an independent tester (a model).

## Symptom

With a backup of the authority's directory, a revoked credential was listed as valid.

## Cause

The command asked only if the directory recorded a revocation.

## Fix

It always asks if `--config` or `--credential` is on the command line. With only their environment variables and no
recorded revocation it needs no cluster, as in 0.2.0.

## Tests

`tests/reproducers/operator/credential_list_ignores_cluster.py` failed before the fix, and passed in one run with
it.

## Cost

None.
