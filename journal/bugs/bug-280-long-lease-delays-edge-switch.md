# Bug 280: with a long lease, mounts follow replace-edge only after minutes

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

With a lease of 10 minutes, the old edge was still retiring after 30 s.

## Cause

Only a renewal fetches the cluster map.

## Fix

A client renews at least every 5 s.

## Tests

`tests/reproducers/operator/long_lease_delays_edge_replacement.py` showed the bug on 0.2.0 for the tester, and
passed in one run with the fix.

## Cost

More renewals with leases above 40 s.
