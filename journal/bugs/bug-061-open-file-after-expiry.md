# Bug 61: open files lose their protection after an expiry

Status: fixed, except for a limit.

## Found by

An independent tester (a model).

## Symptom

A file that was open during an expiry gave `ESTALE` and `SIGBUS` when another mount replaced it much later.

## Cause

Only a lease keeps an orphan, and a new session requested none for open files.

## Fix

A new session leases the access key of each open file in the background. With `open_requests=off` the daemon
does not know which files are open, so it leases every object that the kernel knows, 32 at a time.

## What remains

A file that loses its last name between the expiry and that request is still destroyed, and gives `ESTALE`. The
servers cannot tell a paused mount from one that never returns. Keeping the file would therefore keep the space
of every deleted file that a dead mount had cached, without a bound. A grace period would only postpone the error, and
delay the space that a deletion must free. The guarantees allow this `ESTALE`, and it loses no named file.
`test_a_file_that_is_deleted_between_two_sessions_stays_readable` is an expected failure.

## Tests

`tests/reproducers/sharing/open_file_stale_after_earlier_expiry.py` showed the bug on 0.2.0 for the tester,
and passed in one run with the fix. `test_a_new_session_protects_open_files_without_open_requests` in
`tests/cluster/test_expired_open_files.py` got `ESTALE` before that mode was covered, and passes.

## Cost

One request per open file at the start of a session, or per cached object with `open_requests=off`.
