# Bug 82: `open` gives `ESTALE` beside ACL changes

Status: fixed.

Found by an independent tester (a model).

## Symptom

A reader whom each ACL allowed got `ESTALE` while another mount kept changing the ACL.

## Cause

Each change between the kernel's read of the mode and its request for the ACL restarted the call,
and the kernel restarts once.

## Fix

An ACL with a nonempty mask alone decides for all users but the owner, so it needs no restart.

## Tests

`tests/reproducers/programs/known_open_gets_estale_beside_setfacl.py` passes.

## Cost

None.

## Limit

A removal of the ACL or a new owner or group still restarts the call; see [bug
72](bug-072-estale-after-second-race.md).
