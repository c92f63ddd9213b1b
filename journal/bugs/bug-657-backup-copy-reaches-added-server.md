# Bug 657: the test of a grown cluster's backup ends sessions in production

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

A backup ran on other addresses. Afterwards a production mount with a valid lease read old data, and its next epoch was rejected.

## Cause

The cluster file changes only the addresses of bootstrap servers. The copy expired the sessions of the backup, and ended them on the
shard that the original added server led. The two maps had not diverged.

## Fix

An added server ignores a server whose map has other addresses for all bootstrap servers that are not removed. An added server
whose `--listen` differs from its address in the map refuses to start while another server answers at that address.

## What remains

The copy's map still names the original added servers, so the mounts and commands of the copy reach those. If all bootstrap
servers are removed and the copy starts first, so do its servers. The copy would need a way to change those addresses, or a network of its own.

## Tests

`tests/reproducers/operator/backup_test_of_grown_cluster_voids_leases.py` failed before the fix, and passes. So does
`test_a_copy_of_a_running_added_server_does_not_start`. `test_a_command_for_the_copy_does_not_reach_the_original` is an expected failure.

## Cost

If the cluster file changes the addresses of all bootstrap servers at once, an added server ignores the servers that run with the
other version of the file, unless another added server has that version
([bug 720](bug-720-changed-address-splits-grown-cluster.md)). The start of an added server takes 3 s more if its own address is silent.
