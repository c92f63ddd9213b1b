# Bug 3442: a MANIFEST that is damaged on all running replicas does not heal

Status: fixed. No release detects that damage while it runs.

Found by a reviewer (a model), who read the code. A developer (a model) confirmed it.

## Symptom

Each replica waits for a replacement from an undamaged leader. A restart of all of them moves every store to `damaged/`.

## Cause

RocksDB 7.8 has no call that writes a new MANIFEST.

## Fix

`ManifestCopy` keeps the verified records in memory, and extends them at each flush and once a second. The scrub and `fsck` write them back. A deleted MANIFEST, a damaged `CURRENT`, and
an unreadable last page still need a replacement.

## Tests

`StoreDamage.VerificationRewritesEachByteOfTheManifest` and `test_damaged_manifests_of_all_running_replicas_are_repaired`.

## Cost

Memory of the MANIFEST's size for each replica. RocksDB starts a new one at 16 MiB.
