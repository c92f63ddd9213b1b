# Bug 41: an `open` on a paused mount uses an old mode

Status: fixed.

Found by an independent tester (a model).

## Symptom

With `entry_timeout=1h`, a user opened the bind mount of a file after another mount's `chmod 600`,
while the daemon was paused, and read a later secret.

## Cause

The attributes outlasted the lease, and a read-only OPEN was answered without one.

## Fix

The option is deleted; a mount line that names it still mounts. Each OPEN needs the lease on the
permissions, and repeats the check if they have changed.

## Tests

`tests/reproducers/permissions/paused_daemon_opens_by_old_mode.py` gets `EACCES`.

## Cost

An idle tree is looked up again once per lease period, also on mounts that had set the option. A
read-only OPEN runs as a client operation, which is on a build's path.
