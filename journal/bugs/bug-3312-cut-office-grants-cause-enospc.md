# Bug 3312: A cut office's unused grant makes other offices' writes fail, with 400 MiB free

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

An office was cut off after a large write, and another program took part of a server's disk. Other offices got `ENOSPC` with 400 MiB free.

## Cause

The disk's limit counts all unused grants, and refused a request after 10 s even if the grants of expired sessions would cover it.

## Fix

Such a request waits. The ledger repeats its recall every 5 s meanwhile, which shows the sessions that have expired.

## Tests

`tests/reproducers/core/cut_office_grants_cause_enospc.py`.

## Cost

A request is still refused if the holder's lease outlasts its 10 s.
