# Bug 3045: fsck misses damage in cached block

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`fsck` and the scrub do not read cached blocks, so they miss damage. The manual lets a clean `fsck` justify deleting `damaged/`.

## Tests

`tests/reproducers/core/fsck_misses_damage_in_cached_block.py`
