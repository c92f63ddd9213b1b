# Bug 321: a hidden root gets `ESTALE` after another mount's `chown`

Status: fixed.

Found by an independent tester (a model).

## Symptom

Its `chmod`, `chown`, `utimensat` and sticky `unlink` failed until a `stat`. No release has this
bug.

## Cause

The first fix of [bug 42](bug-042-unconfirmed-permission-check.md) failed them while the owner was
unconfirmed, and their restart sends only a LOOKUP.

## Fix

They fail only if the kernel has not received the new owner before the request.

## Tests

`tests/reproducers/permissions/hidden_root_gets_lasting_estale_after_chown.py` passes.

## Cost

A hidden user 0 without capabilities passes as the former owner if the kernel has ignored that
reply.
