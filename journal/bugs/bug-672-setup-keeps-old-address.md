# Bug 672: after a restore, `add-server --setup` keeps another machine's address

Status: fixed.

Found by an independent tester (a model).

## Symptom

The `options` file of the new server had the `--listen` of one that was added after the backup.

## Cause

Both got the same id, and thereby the same directory. Since bug 554, the command keeps an existing file.

## Fix

The directory of an added server records its address. For another address, the command writes new options and issues a
new credential. A directory of an earlier release has no such record, so the command warns whenever it keeps options that
differ from its own.

## Tests

`tests/reproducers/operator/setup_after_restore_keeps_old_address.py` failed before the fix, and passes.

## Cost

A file `address` in that directory.
