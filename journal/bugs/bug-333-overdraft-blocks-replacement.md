# Bug 333: a server that has used its overdraft cannot be replaced

Status: fixed.

Found by an independent tester (a model).

## Symptom

`replace-server` did not finish although the new disk was as large as the old one.

## Cause

The shards of the old server exceeded its capacity by the overdraft, which a destination did not
get.

## Fix

The check of a destination includes its overdraft.

## Tests

`tests/reproducers/operator/overdraft_blocks_server_replacement.py` passes.

## Cost

A move can use up the overdraft of its destination.

## One unexplained failure

On an overloaded machine at 2d7d2af, the last of three replicas had not moved after 30 s. Its logs were not kept, and
52 further runs passed.

The report shows that the move had been planned, so capacity did not block it. At 5698e82 it did not recur in about 80
runs, in at least four with 30 busy processes on the cluster's one CPU, or in 150 replacements of six replicas each. The cause is
unknown. The script now prints the servers' logs.
