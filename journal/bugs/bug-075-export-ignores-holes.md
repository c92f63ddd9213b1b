# Bug 75: `admin export` ignored punched holes

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

A "complete" file had the data that its writer had erased.

## Cause

The export never read `punched_blocks`.

## Fix

It skips those blocks of the committed file, and counts a punch as new content. A partial file lists its
`erased_ranges`. An error of the output disk now fails the export, instead of making the file partial.

## Tests

`tests/reproducers/operator/export_ignores_punched_holes.py` passes (one run).

## Cost

None.
