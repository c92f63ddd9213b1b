# Bug 331: readers hang after another mount's `chown -R`

Status: fixed.

Found by an independent tester (a model).

## Symptom

With a daemon that lacks `CAP_DAC_READ_SEARCH`, readers of the tree blocked for over 60 s.

## Cause

They waited for the daemon to open an inode by its path. That walk got `ESTALE` for the ACL of an
ancestor whose new owner was unconfirmed. It repeats after `ESTALE`, and its own requests confirm
nothing.

## Fix

An unconfirmed owner does not restart the daemon's own walk.

## Tests

`tests/reproducers/permissions/chown_hangs_readers_without_file_handles.py` passed 3 of 3 runs. It
had failed 6 of 6.

## Cost

None.
