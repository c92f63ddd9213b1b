# Bug 3039: a recall marks files in use as deleted in `/proc`

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On 6.1 and 6.12, a recall makes `/proc/PID/exe` and `O_PATH` links of unchanged files say `(deleted)`.

## Cause

After a recall the daemon made the kernel forget each file that had no OPEN. Before Linux 6.18 only the drop of its dentry does that.

## Fix

On those kernels, the daemon drops the name only once the servers report the file as removed, or above the memory limit.

## Tests

`tests/reproducers/kernels/recall_marks_running_program_as_deleted.py`

## Cost

Before Linux 6.18, the space of a file that another mount has removed is freed up to 2 s later. [Bug 3465](bug-3465-memory-limit-marks-file-as-deleted.md) remains.
