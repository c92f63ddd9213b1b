# Bug 105: a restricted mount starves in a hot directory

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

Beside 1,000 changes per second, its first call waited until the load ended.

## Cause

The answers of other shards about the ancestors are valid only if the object has not changed meanwhile. No
claim stopped the writers of a hot directory.

## Fix

After eight outdated answers, the request claims the status exclusively, and the directory stays cool for 2 s.
Ignoring the changes would have exposed times and counts from after a `chmod`.

## Tests

`tests/reproducers/permissions/restricted_call_starves_in_hot_directory.py` showed the bug on 0.2.0 for the
tester, and passed in one run with the fix.

## Cost

Each such call makes the writers take turns for 2 s.
