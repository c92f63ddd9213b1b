# Bug 3028: restricted credential ignores group denial

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

The servers ignore a mode or ACL that denies a group. Root on the excluded user's workstation reads and changes those files. No
fault or race.

## Tests

`tests/reproducers/permissions/restricted_credential_ignores_group_denial.py`
