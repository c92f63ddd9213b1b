# Bug 3410: a restricted credential sets `security.*` attributes

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A restricted credential could set and remove every such attribute of its own files, except `security.capability`. On ext4 that needs `CAP_SYS_ADMIN`, and security modules of other machines may trust the labels.

## Cause

`CredentialRights` protected only capabilities and `trusted.*`.

## Fix

It protects the whole namespace, in sessions of format version 5. A write may still remove capabilities.

## Cost

Root on a restricted mount gets `EPERM` for those attributes.

## Tests

The case with the suffix `SetSecurityLabel` in `tests/trust/integrity_test.cpp`
