# Bug 3080: address change stalls commits

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A change of the machine's address stalls its commits and their readers for 25 s.

## Cause

While a transfer was outstanding, the link replaced only its control connection. The dead bulk connections lasted until their
timeout of 20 s.

## Fix

Once the new control connection is answered, the link replaces each bulk connection that has another local address. A short timeout
instead would repeat the batches on a saturated link, as `Failover.ABatchIsSentOnceAlthoughTheControlConnectionTimesOut` describes.

## What remains

A NAT router that changes its address and silently drops the old connections still causes that wait.

## Tests

`tests/reproducers/mount/address_change_stalls_commits.py`

## Cost

One `getsockname` per connection.
