# Bug 650: a short office cut blocks a mount that has many open files

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

With 2,000 written files open with `O_RDWR`, a cut of 16 s (lease: 20 s) made the daemon use a whole
CPU. It stopped renewing its lease, its session expired, and calls still hung 20 s after the cut.

## Cause

In the last third of the lease, `Coherence::check_lease` started one drain for each reserved file at
once. Each step of each drain posted a review of all drains, and the review of one drain scanned all
reserved files, resizes and activities. That is cubic in the file count. By the code, the recall of
held space was cubic too: its single drain has one range for each file.

## Fix

- `check_lease` runs 128 drains at a time, and starts no more once the lease is renewed or lapses.
  Each later check adds 128, so blocked drains do not block the other files for the rest of the lease.
- With 128 or more reserved files, events share one queued review (`schedule_drain_review`).
- A drain looks up its reserved files, resizes and activities by range (`find_inode_ids`).

## Failed attempts

The first version looked up only the reserved files by range. With 15,000 files, 87% of the CPU time
then went to `pass_resizes`, because each file's last announced write stays recorded until a drain.

Sharing reviews at any file count changed the schedules of the kernel model, and one seed then hit
[bug 72](bug-072-estale-after-second-race.md). The threshold keeps the previous order of
reviews for few files. It does not fix that bug.

## Tests

`tests/reproducers/programs/short_cut_blocks_mount_with_many_open_files.py` failed before the fix,
with 25.5 s of CPU time. It passes with 0.6 s, and with 7.0 s for `FILE_COUNT=15000`.

Single runs of temporary scripts, on earlier versions of the fix:
with 15,000 open files, the mount answered within 6 s after a cut
of 32 s and after a pause of 32 s, and another mount read all files in 16 s. Unsaved stores into
2,000 mapped files all survived a cut of 30 s. The recall of held space was not run with many files.

## Cost

No change of format or protocol. Only drains are affected. In the last third of the lease, a page
fault may wait until the drain of its file has started.
