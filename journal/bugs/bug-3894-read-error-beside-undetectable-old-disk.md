# Bug 3894: a read error of one log beside a reverted snapshot of another server loses saved data

Status: a limit. It is the remainder of [bug 3892](bug-3892-read-error-beside-old-disk-loses-saved-file.md).

Found by an independent tester (a model).

## Symptom

One of three replicas misses a save. The second is reverted to a copy that was taken while it ran, with no restart since, and the log of the third gives `EIO` for over 2 s of its start.
The shard starts without the file. Two of three disks are then old or damaged, which exceeds the fault limits. Release 0.4.0 exited at the read error instead.

## Proof

Such a copy has the current incarnation. Every readable byte is therefore as if the save had never reached a majority, and one log had a bad sector. That is within the fault limits, and
the shard must start (bug 3067). Waiting for the read error to end would stop it for good.

## Tests

`tests/reproducers/faults/read_error_beside_old_disk_loses_saved_file.py --snapshot` is the expected failure.
