# Bug 131: a finished fsck causes ENOSPC

Status: fixed.

## Found

An independent tester (a model). After `fsck`, rewriting a deleted file failed at 71% usage.

## Cause

Each replica kept the check's snapshot for 30 s, a snapshot stops garbage collection, and a write waited only 10 s.

## Fix

A server reports when space is scarce while a snapshot retains garbage. It then releases its idle snapshots, and the
timeout of a request does not run meanwhile.

## Tests

`tests/reproducers/core/fsck_causes_enospc.py` failed on 7081d8a and passed with the fix, in one run each.

## Cost

A new field in `ReplicaHello`. On a nearly full disk a write can wait for a running check or replica copy.
