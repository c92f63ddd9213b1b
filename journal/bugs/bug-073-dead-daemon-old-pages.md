# Bug 73: a killed daemon leaves old pages

Status: fixed.

Found by an independent tester (a model).

## Symptom

`sendfile` and loads returned replaced data.

## Cause

The watchdog aborted the connection without dropping pages.

## Fix

It first invalidates every open file and directory, and fails the pending requests meanwhile.

## Tests

`tests/reproducers/mount/dead_daemon_leaves_old_pages.py` passed in 2 of 2 runs.

## Cost

The abort is later by the time of that invalidation. Before Linux 6.9 it waits 500 ms if the daemon had
read a request for a page; killing the watchdog during that wait leaves callers blocked until the
connection is aborted.

## Failed attempts

The first version failed no request. When its PID namespace ended, a child of the watchdog stayed blocked
and kept the connection open.
