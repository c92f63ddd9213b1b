# Bug 76: `admin export` put a file under a removed link

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

The remaining name appeared nowhere in the export.

## Cause

A former name took precedence over a committed one, and only the first parent was searched.

## Fix

The order is now: a new name, a committed name in any parent that the epochs have not changed, a former
name.

## Tests

`tests/reproducers/operator/export_uses_removed_hard_link.py` passes (one run).

## Cost

None.
