# Bug 107: an oversized fallocate never returns

Status: fixed.

## Found

An independent tester (a model). `fallocate -l 1000G` had no result after 45 s, and halved the rate of another mount
even after it was killed.

## Cause

All requests above the disk headroom shared one timer. Starting it recalled every grant, and the next grant to the
recalled mount cancelled it.

## Fix

Each waiting request has its own deadline, and only the first one recalls the grants. A request above the capacity
is refused without waiting for the disk. A refusal skips the wait only for requests of a comparable size.

## Tests

`tests/reproducers/core/oversized_fallocate_never_returns.py` failed on 7081d8a and passed with the fix, in one run
each.

## Cost

None known.
