# Bug 3605: a large hole punch never returns if the block cache is small or shared

Status: fixed.

Found by an independent tester (a model), also in 0.4.0.

## Symptom

A punch of 16 MiB through an `O_RDWR` descriptor that had read the file did not return with `memory_limit=64MiB`. With the default limit, 57 of 64 concurrent punches still waited after 40 s.

## Cause

The punch needs the previous content of its first MiB and of four used ranges in one attempt; see [bug 9](bug-009-store-after-punch-lost.md). The cache evicted the earlier blocks during each download.

## Fix

After 128 downloaded blocks, the punch keeps only its first MiB, which one read obtains. A fill of another block downloads it while the servers still have it.

## Tests

`tests/reproducers/data/large_punch_hangs_with_small_memory_limit.py` and `concurrent_punches_hang.py` in that directory

## Cost

The limit of bug 9 then also applies to the used ranges. Keeping them across attempts was rejected, because each concurrent punch would hold up to 4 MiB outside `memory_limit`.
