# Bug 46: an existing state directory kept its mode

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

It stayed 0755.

## Cause

The mode was set only at its creation.

## Fix

Each mount sets 0700. A sticky directory such as `/tmp` is refused instead. One with an entry of
another user keeps its mode: the manual's example was `/var/lib/epochfs`, where the first version of this fix
would have locked a server out of its data.

## Tests

`tests/reproducers/permissions/existing_state_directory_keeps_mode.py` passes (one run).
`test_shared_directory_is_refused_as_state_directory` in `tests/cluster/test_control_commands.py` fails
on 0.2.0 and passes now.

## Cost

The user who mounts must be able to change the mode.
