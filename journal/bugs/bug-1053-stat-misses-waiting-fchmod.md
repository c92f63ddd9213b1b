# Bug 1053: `open` uses a new mode before `stat` shows it

Status: fixed.

Found by a reviewer (a model).

## Symptom

While `fchmod` of a directory with an ACL waited for its save, `open` gave `EACCES`, and a later `stat` gave the old mode.

## Cause

The change was applied, but the kernel's attributes stayed valid until the delayed reply.

## Fix

`save_descriptor_change` invalidates them whenever it delays a reply. That covers owners, times and extended attributes too.

## Tests

`tests/reproducers/permissions/fchmod_denies_before_stat_changes.py` fails with 0.3.0, and passes.
