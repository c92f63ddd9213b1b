# Bug 3070: sleep hook blocks system suspend

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

After the sleep hook, any call on the mount waits where the kernel cannot freeze it, so the machine stays awake.

## Tests

`tests/reproducers/mount/sleep_hook_blocks_system_suspend.py`
