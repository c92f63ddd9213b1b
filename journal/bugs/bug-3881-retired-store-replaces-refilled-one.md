# Bug 3881: a retired store replaces the one that 0.4.0 has refilled

Status: fixed. No release had it.

An independent tester (a model) read it in the fix of [bug 3445](bug-3445-unreadable-store-metadata-stops-server.md), and a developer (a model) showed it.

## Symptom

Servers retire their stores after read errors, run 0.4.0 for a while, and start with this release again. Each deletes its current store and moves the old one back. With all
three replicas affected, the saved files were lost and the shard did not start.

## Cause

Only this release removes `current/retired-store` when the new store has applied an entry, and the start trusted that link.

## Fix

The start first opens the present store, and removes the link if that has applied an entry or its position is unreadable. A present store that does not open is retired too, instead
of being deleted. The link of a log already had such a check.

## Tests

`tests/reproducers/faults/retired_store_replaces_refilled_one.py` fails without the fix.

## Cost

A start that moves a store back also opens the empty one.
