# Bug 518: concurrent mapped stores exceed the overdraft

Status: fixed.

Found by an independent tester (a model).

## Cause

An unreleased fix of [bug 125](bug-125-store-on-full-file-system.md) let every read of a mapped hole
succeed while half of the overdraft was left.

## Fix

A mount limits its fills without space to what its credit covers; see bug 125.

## Tests

`tests/reproducers/data/stores_after_reads_exceed_overdraft.py` showed it, and passes now.

## Cost

That of bug 125.
