# Bug 263: `credential revoke` succeeded in another cluster

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

The credential was listed as revoked, and kept working.

## Cause

Nothing related the authority to `--config` and `--credential`.

## Fix

The authority must have signed the administrator's credential, which admits only servers of that
authority.

## Tests

`tests/reproducers/operator/revoke_succeeds_on_other_cluster.py` passes (one run).

## Cost

None.
