# Bug 322: without file handles, an `open` passes by an old mode

Status: fixed.

Found by an independent tester (a model).

## Symptom

A user read root's 0600 file after the `chmod` had returned, while local processes kept writing it.
No release has this bug.

## Cause

Without a refresh, a thread's second request confirmed the permissions, although writes had
overtaken both replies. The fix of [bug 202](bug-202-path-calls-refuse-new-owner.md) made one `open`
send both requests.

## Fix

A second request confirms only a file that is not open.

## Tests

`tests/reproducers/permissions/old_mode_opens_file_without_file_handles.py` passes.

## Cost

The daemon repeats the checks of such a file until a refresh reaches it.
