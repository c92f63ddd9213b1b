# Bug 1201: a host whose first address drops packets is unreachable

Status: fixed.

## Cause

Asio tries the addresses of a name in order, under one timeout.

## Fix

The resolver records the address at which an attempt timed out, and later attempts begin after it. A counter that rotates at each attempt
was rejected: with concurrent attempts one connection can get the silent address every time. The first attempt of a process still waits 3 s.

## Tests

`tests/reproducers/operator/silent_first_address_prevents_connection.py`.
