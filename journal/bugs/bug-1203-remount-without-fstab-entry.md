# Bug 1203: `remount` of a mount without an fstab entry ignores its options

Status: fixed, except for the limit in the [known issues](../../docs/known-issues.md).

## Cause

mount(8) then selects its helper by the type that the kernel reports, `fuseblk.epochfs`, for which none was installed.

## Fix

The package installs the helper under that name too. Without the package no daemon can refuse: in Linux 6.12, `fuse_parse_param` ignores the
options of `MS_REMOUNT`, and `fuse_reconfigure` ignores the result of its only request. A read-only loop device would make `reconfigure_super`
fail; that was rejected by reading, because `remount,ro` could then never be undone.

## Tests

`tests/reproducers/operator/remount_without_fstab_entry_ignores_options.py`.

## Test of what remains

The same script with `--without-helpers` is an expected failure.
