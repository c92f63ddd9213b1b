# Bug 657: the test of a grown cluster's backup ends sessions in production

Status: fixed.

Found by an independent tester (a model).

## Symptom

A backup ran on other addresses. Afterwards a production mount with a valid lease read old data, and its next epoch was rejected.

## Cause

The cluster file changes only the addresses of bootstrap servers. The copy expired the sessions of the backup, and ended them on the
shard that the original added server led. The two maps had not diverged.

## Fix

[`epochfs restore`](../cluster-ids.md) with `--test` gives the copy another cluster id, and needs a new address for each added server. A copy without a plan
does not start if its cluster file has other addresses for all bootstrap servers. An added server whose `--listen` differs from its address in
the map refuses to start while another server answers at that address.

A copy without a plan still starts if all bootstrap servers are removed and the original's added servers are down.

## Tests

`tests/reproducers/operator/backup_test_of_grown_cluster_voids_leases.py` keeps the original's address in the plan, so only the id protects it.
`test_a_command_for_the_copy_does_not_reach_the_original` was an expected failure, and passes with a plan.

## Cost

A cluster file that changes the addresses of all bootstrap servers needs `previous_servers`. The start of an added server takes 3 s more if its
own address is silent.
