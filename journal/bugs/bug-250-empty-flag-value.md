# Bug 250: `credential issue --root=` granted root

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

An unset variable after the equals sign issued a root-capable credential.

## Cause

CLI11 reads an empty value of a flag as true.

## Fix

Any `--name=` without a value is a usage error.

## Tests

`test_empty_value_of_the_root_flag_is_refused` in `tests/cluster/test_numeric_options.py` fails on 0.2.0
and passes now.

## Cost

None.
