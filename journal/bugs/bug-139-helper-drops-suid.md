# Bug 139: `suid` and `dev` in fstab were ignored

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

The mount had `nosuid,nodev`.

## Cause

mount(8) omits both from the options of a helper, because they are its defaults.

## Fix

The helper reads them from the command line of mount(8) and from the fstab entry. The default stays
`nosuid,nodev`.

## Tests

`tests/reproducers/operator/helper_drops_suid_and_dev.py` passes (one run).

## Cost

None.
