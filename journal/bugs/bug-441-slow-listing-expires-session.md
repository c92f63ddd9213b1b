# Bug 441: a large listing over a very slow link expires a short lease

Status: fixed.

## Found by

An earlier test or review (by a model) left it as a lead.

## Symptom

At 128 kbit/s with a lease of 3 s, a listing of 2,500 long names ended the session of its mount.

## Cause

The reply to the renewal waited behind the listing, and further renewals went only over new connections.
Presumably their handshakes, 11 per second, congested the link, so that none finished in time.

## Fix

While the control connection receives data, the further renewals use it. New connections are tried only once
it has been silent for 0.9 lease periods.

## Tests

`test_a_listing_that_outlasts_the_lease_keeps_the_session` in `tests/cluster/test_slow_link.py` failed before,
and passes.

## Cost

None.
