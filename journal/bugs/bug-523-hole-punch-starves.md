# Bug 523: a hole punch starves beside another mount's writes

Status: fixed.

Found by an independent tester (a model).

## Cause

The fix of [bug 9](bug-009-store-after-punch-lost.md) downloaded each recently read block in its own round
trip, and each remote write discarded them.

## Fix

After five such downloads the punch keeps only its first 1 MiB, and four recently used ranges (bug 533).

## Tests

`tests/reproducers/programs/hole_punch_starves_beside_writer.py` showed it, and passes now.

## Cost

That bug then applies to the other blocks.
