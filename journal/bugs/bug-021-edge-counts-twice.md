# Bug 21: one edge under two names counts twice in a quorum

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

With two names that resolved to one edge, a save succeeded on one disk.

## Cause

The client, the recovery and the export counted addresses.

## Fix

Each edge stores a random id with its logs, and all three count distinct ids. Counting credentials was tried
first, and caused bug 293.

## Tests

`SessionEnd.AnEdgeWithTwoAddressesIsNoMajorityForASave`,
`SessionEnd.AnEdgeWithTwoAddressesIsNoMajorityForARecovery` failed on 0.2.0 and passed with the fix.
`tests/reproducers/leads/one_edge_counts_twice_in_quorum.py` showed the bug on 0.2.0 for the tester, and
passed in one run with the fix.

## Cost

A field in the replies and records of an edge. Edges before 0.3.0 lack it, and still count by address. A few
comparisons on the path of a save.
