# Bug 3045: fsck misses damage in cached block

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`fsck` and the scrub do not read cached blocks, so they miss damage. The manual lets a clean `fsck` justify deleting `damaged/`.

## Cause

Both only scanned the keys, through RocksDB's block cache and the page cache. They read no filter, footer or MANIFEST.

## Fix

Both first call `verify_files`. It evicts each file from the page cache, and verifies every block of each table, the header and footer of each blob file,
the MANIFEST and `CURRENT`. The scan of the keys then reads the values from the disk. A pass reads the tables twice, and empties the store's page cache.

## Tests

`tests/reproducers/core/fsck_misses_damage_in_cached_block.py`,
the tests `StoreDamage.Verification*`

## Cost

A scrub or `fsck` reads the tables twice, and empties the store's page cache. It was not measured.
