# Bug 3444: `restore --replace` of a test copy leaves every site without edges

Status: fixed.

Found by an independent tester (a model), who read the code of 0.4.0. A developer (a model) confirmed it.

## Symptom

The restored cluster has no edges, although its cluster file lists them. Each save goes to the datacenter, and the original's edges keep their logs.

## Cause

The plan of a test empties each site and marks it as administered, so that the cluster file no longer applies to it.

## Fix

A replacing plan removes that mark from a test copy, whose sites then get the edges of the cluster file.

## Tests

`StoredClusterMap.TestCopyThatReplacesTheClusterGetsTheEdgesOfTheClusterFile`

## Cost

None.
