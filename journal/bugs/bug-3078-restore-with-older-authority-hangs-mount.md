# Bug 3078: `restore --replace` with an older authority does not replace its backup's cluster

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

After `restore --replace` with an older authority, old mounts hang instead of giving `EIO`.

## Cause

The replaced ids came only from the authority, which did not know the id of an earlier restore.

## Fix

`apply_restore_plan` adds the id of the map that it changes, and the ids that this map had replaced.

## Cost

None. An id that neither the authority nor the backup knows cannot be replaced: its mounts wait, and `status` names the other cluster id.

## Tests

`tests/reproducers/operator/restore_with_older_authority_hangs_mount.py`
