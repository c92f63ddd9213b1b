# Bug 3039: recall marks running program as deleted

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On 6.1 and 6.12, a recall makes `/proc/PID/exe` and `O_PATH` links of unchanged files say `(deleted)`.

## Tests

`tests/reproducers/kernels/recall_marks_running_program_as_deleted.py`
