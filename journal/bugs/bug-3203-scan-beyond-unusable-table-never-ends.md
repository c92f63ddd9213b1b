# Bug 3203: a scan beyond the keys of a table with an unreadable index never ends

Status: fixed.

Found by `RandomDamage`, in one of about 900 runs. By its code, release 0.4.0 has it too.

## Symptom

The scan records one damaged key after another, each a byte longer, and `DAMAGED` grows without bound.

## Cause

A table of level 0 whose top index is unreadable fails every scan, wherever that begins. The recorded interval ended at the table's largest key, or just after the
failed key if that was larger.

## Fix

A failure beyond the table's keys records all remaining keys as unreadable. The store needs a replacement anyway.

## Failed attempt

That alone left the scan from `kKeyLimit`, whose interval is empty, in the same loop. A failure there now ends the scan.

## Tests

`StoreDamage.ScanBeyondATableWithAnUnreadableIndexEnds`

## Cost

None is known.
