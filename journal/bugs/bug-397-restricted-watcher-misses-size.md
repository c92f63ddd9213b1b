# Bug 397: a restricted mount misses an append after a `chmod` or rename

Status: fixed, except for a limit.

Found by an independent tester (a model).

## Symptom

`sendfile` stopped at the old size indefinitely.

## Cause

The shard sends no committed size while the writer holds an access key on the file's path, because it cannot check
that path.

## Fix

The request for the size recalls those keys; see [bug 521](bug-521-restricted-append-has-old-offset.md). A denied request
is repeated each second while the file is open.

## What remains

A size that a closed ancestor has withheld arrives up to a second after that ancestor is opened. Bug 521 has the test.

## Tests

`tests/reproducers/programs/restricted_reader_misses_append_after_chmod.py` passes.
`test_size_reaches_the_kernel_once_an_ancestor_is_reopened` failed without the repetition, and passes.

## Cost

One request per second for each open file that was resized beneath a closed ancestor.

## Kernel source (6.12.124)

P3 forbids sending the size while the ancestor is closed, and the kernel then uses `i_size` without a request; see bugs 52 and 65.
The delay after the ancestor is opened is not a limit of the kernel. Bug 521 has the failed attempt to remove it.
