# Bug 3002: unstable read drops unrecorded keys

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A repair erases a block without recording its keys if two reads of it differ, with the same effect.

## Cause

The end of the block's interval came from a bisection that compared the text of errors, and that text has the computed checksum.

## Fix

`TableFile` takes the interval from the table's index, from bytes that have passed their checksum. The text of an error only selects the table to inspect.
[The design](../masking-damaged-blocks.md) has the rules and their cost.

## Tests

`tests/reproducers/core/unstable_read_drops_unrecorded_keys.py`,
`StoreDamage.BlockThatDiffersAtEachReadIsRepaired`, `RandomDamage`
