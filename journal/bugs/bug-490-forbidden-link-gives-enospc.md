# Bug 490: a forbidden link or create gives ENOSPC on a full file system

Status: fixed.

**Found by** a reviewer (a model), who ran the promise checker's restricted calls on a full file system.

**How it showed.** Under a restricted credential, a `link` of another user's secret failed with `ENOSPC` instead of
`EPERM`. The call had no effect, but the promise checker would have failed whenever it met a full file system.

**Cause.** `link_object` and `create_object` waited for space before they checked the credential.

**Fix.** They check it first, as the other mutations and ext4 do. It has no cost.

**Test.** `test_a_full_file_system_does_not_change_the_error_of_a_forbidden_call` in tests/cluster/test_trust.py. Without
the fix its `link` fails. Its `mkdir` passed even then, so the case of a create was only read from the code.
