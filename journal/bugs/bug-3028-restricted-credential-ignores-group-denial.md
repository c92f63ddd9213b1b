# Bug 3028: restricted credential ignores group denial

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

The servers ignore a mode or ACL that denies a group. Root on the excluded user's workstation reads and changes those files. No
fault or race.

## Cause

`CredentialRights` also granted what a user would get without any group, on the assumption that a process may drop its groups. That needs
`CAP_SETGID`. The record of an unlinked file's former ancestors omitted a directory with mode 0707 for the same reason.

## Fix

The home shard sets `Credential.enforces_group_denials` in each session of format version 5, and the mount and all shards then evaluate
only with the credential's groups. `admin finalize-upgrade` refuses older sessions.

An older session keeps the old rule for reads too. Its mount decides by its own evaluation whether a grant contains a file's data, so a
stricter server could make it return or store wrong content.

## Cost

Format version 5. A credential with several users is denied wherever one of its groups is. A file that an older mount has unlinked lacks
the former ancestors that deny only a group.

## Tests

`tests/reproducers/permissions/restricted_credential_ignores_group_denial.py`

`Confidentiality.TheServersEnforceADenialByGroup`, `Confidentiality.ADenialByGroupRejectsNoEpochOfFormatVersion4` and
`ReachedObject.IsDeniedAfterAnUnlinkBeneathADirectoryThatExcludesItsGroup` in `tests/trust`
