# Bug 3052: exchange across expiry gives estale

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

After an exchange that outlasts the session, `lstat` gives `ESTALE` without a race.

## Cause

By the code, the new session updated both directories while the kernel still waited for the reply to the exchange. So the update moved a dentry to a temporary name after the kernel had put it in place.

## Fix

The answer to a temporary name marks the directory's parent as unknown, so later lookups get a fence or a placeholder. An update now also waits for the reply to a local rename
of any directory on its path; see [bug 3401](bug-3401-parent-path-fails-during-own-rename.md). The script then passed 12 of 12 runs, six at a time, with 30 sessions each.

## Cost

If two mounts wait for each other's updates, the watcher answers early, as for a blocked lookup.

## Tests

`tests/reproducers/history/exchange_across_expiry_gives_estale.py`
