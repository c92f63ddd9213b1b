# Bug 563: a direct read of an i386 program into a mapping is lost

Status: fixed.

Found by an independent tester (a model).

## Cause

That of [bug 11](bug-011-direct-read-into-mapping.md), whose fix knew only the 64-bit call numbers.

## Fix

The daemon also decodes the five read calls of i386. A 32-bit ARM program remains a case of that bug.

## Tests

`tests/reproducers/programs/read_into_mapping_lost_in_32_bit_program.py` covers `read`.

## Cost

None.
