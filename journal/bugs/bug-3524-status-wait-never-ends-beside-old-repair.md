# Bug 3524: `admin status --wait` never ends beside a store that 0.4.0 has repaired

Status: fixed. No release had it.

Found by an independent tester (a model).

## Symptom

After an upgrade the shard was `healthy`, but `--wait` timed out with `changes are in progress`.

## Cause

The store of the preferred leader refuses the leadership if 0.4.0 has repaired it, and only a reference replaces it. `have_preferred_leaders` waited for it anyway.

## Fix

It waits for such a store only if a reference leads the shard.

## Tests

`tests/reproducers/operator/status_wait_never_ends_beside_old_repair.py`. With `--control`, the store is replaced.

## Cost

None.
