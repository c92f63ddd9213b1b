# Bug 21: one edge under two names counts twice in a quorum

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

With two names that resolved to one edge, a save succeeded on one disk.

## Cause

The client, the recovery and the export counted addresses.

## Fix

All three count distinct credentials. The mount logs an error if a majority remains beside a duplicate, and
`status` counts it once.

## Tests

`SessionEnd.AnEdgeWithTwoAddressesIsNoMajorityForASave`,
`SessionEnd.AnEdgeWithTwoAddressesIsNoMajorityForARecovery` failed on 0.2.0 and passed with the fix.
`tests/reproducers/leads/one_edge_counts_twice_in_quorum.py` showed the bug on 0.2.0 for the tester, and
passed in one run with the fix.

## Cost

Edges that were given one credential count as one; the changelog has the upgrade step. A few comparisons on
the path of a save.
