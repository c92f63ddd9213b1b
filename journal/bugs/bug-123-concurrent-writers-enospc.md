# Bug 123: concurrent writers get ENOSPC although space is free

Status: fixed.

## Found

An independent tester (a model). 35 of 64 writers failed at 5% usage after the death of another mount, and up to 34
of 160 at 70% without a fault.

## Cause

Each blocked call asked for the same total, so a grant without a speculative part served one of them. The others
asked again, and returned `ENOSPC` after 32 requests of which none had been refused.

## Fix

- A request also covers the costs of the unanswered requests before it, so one round trip serves all blocked calls.
  After a refusal a call asks for its own cost alone, and only a refusal of that gives `ENOSPC`.
- The limit on requests is gone. It existed because the two grants of a creation, for the object and for the entry,
  can recall each other for ever. After four requests such a call now desires no extra space, and every fourth
  request asks one shard for the sum of both costs. The servers refuse that if the costs do not fit together.

## Failed attempts

A first version counted recalled grants in place of requests. That was still a count of attempts.

## Tests

`tests/reproducers/core/enospc_on_empty_file_system.py` and `tests/reproducers/core/concurrent_writers_enospc.py`
failed on 7081d8a and passed with the fix, in one run each. `tests/client/space_request_test.cpp` fills 98% of a
capacity with 250 concurrent writes, and creates across two shards with the last free bytes. It ran only with the
fix.

## Cost

One addition per space request, which a build sends about once per 8 MiB or less often.
