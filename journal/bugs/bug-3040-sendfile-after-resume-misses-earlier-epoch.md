# Bug 3040: sendfile after resume misses earlier epoch

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

After a resume, `sendfile` misses an epoch that precedes a visible one. Extends 52.

## Tests

`tests/reproducers/programs/sendfile_after_resume_misses_earlier_epoch.py`
