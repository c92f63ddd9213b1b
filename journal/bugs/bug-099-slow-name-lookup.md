# Bug 99: a silent name server prevents reconnection

Status: fixed.

Found by an independent tester (a model).

## Symptom

With lookups of 5 s, a restarted leader reached no peer and no mount reconnected.

## Cause

A connection attempt ended after 3 s and discarded the late answer. One thread ran all lookups.

## Fix

Lookups run in parallel, one for each address, and their results are kept. An attempt uses the
previous result if its own lookup fails or takes over 100 ms.

## Tests

`tests/reproducers/leads/silent_name_server_prevents_reconnection.py` passes.

## Cost

With a slow name server, the first attempt after a changed record uses the old address.
