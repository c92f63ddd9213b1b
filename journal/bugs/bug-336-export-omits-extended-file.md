# Bug 336: `admin export` omits a file that was only extended

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

The file was missing from `files/`.

## Cause

`has_new_content` ignored a larger size.

## Fix

It also counts a data version that lies within the exported epochs.

## Tests

`tests/reproducers/operator/export_omits_extended_file.py` was an expected failure, and passes.

## Cost

None.
