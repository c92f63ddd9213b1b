# Bug 3882: `restore` skips its checks if the backup's `cluster-map` is damaged

Status: fixed.

An independent tester (a model) read the first symptom, and a developer (a model) showed the others.

## Symptom

With a damaged `cluster-map` at the top of a data directory, `restore` refuses `--server` for each added server. It also accepts a test plan that omits such a server,
and applies one with the cluster file of the original, to which it then adds `backup_test = true`.

## Cause

It took the map of the cluster file in place of the damaged one. That has no added servers, cluster id or former addresses.

## Fix

It takes the newest map of the directory's replicas, as a starting server does. That map can be older than an added server, so `--server` is then not checked against it. Since [bug 3951](bug-3951-restore-refuses-server-that-missed-addition.md) that holds for every map.
A directory without any intact map still gets that of the cluster file.

## Tests

`test_restore_checks_a_backup_whose_cluster_map_is_damaged` and `test_a_command_for_the_copy_does_not_reach_the_original[True]` in `tests/cluster/test_backup_copy.py` fail without the fix.

## Cost

None.
