# Bug 660: large extended attributes of ancestors give E2BIG

Status: fixed.

Found by an independent tester (a model).

## Symptom

Beneath 270 directories with 130,000 bytes of extended attributes each, another mount's `mkdir` and `unlink` failed
with `E2BIG`.

## Cause

One request required the pins of all ancestors. A grant carries their records, and a shard refuses one above 32 MiB.

## Fix

A request names missing pins up to 8 MiB of cached records, and held pins up to the same amount. The operation's next
attempt requests the other missing ones. It still needs all pins at once before it changes anything.

## Tests

`tests/reproducers/core/large_ancestor_attributes_give_e2big.py` fails without the fix and passes with it.

## Cost

One more round trip for each 8 MiB of ancestors' records. Smaller requests are unchanged.
