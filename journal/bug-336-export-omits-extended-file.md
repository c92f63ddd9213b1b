# Bug 336: `admin export` omits a file that was only extended

Status: open.

An independent tester (a model) found it while testing the fix of bug 75. The file is missing from `files/`.

The cause, read from the code: `has_new_content` ignores a larger size.

No fix has been attempted yet. `tests/reproducers/operator/export_omits_extended_file.py` is an expected failure.
