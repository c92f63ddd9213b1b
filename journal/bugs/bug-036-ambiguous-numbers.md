# Bug 36: an empty `--users` granted user 0

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

`--users ""` issued a credential for user 0, and `--users 010` for user 8.

## Cause

CLI11 reads an empty string as 0, and accepts octal and hexadecimal prefixes.

## Fix

One pass over all subcommands gives every integer option a validator that accepts only plain decimal
numbers.

## Tests

`tests/reproducers/permissions/empty_id_list_grants_root.py` passes (one run). All cases of
`tests/cluster/test_numeric_options.py` fail on 0.2.0 and pass now.

## Cost

Octal and hexadecimal arguments are refused.
