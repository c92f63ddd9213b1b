# Bug 52: `sendfile` and page faults stop at the old size

Status: open.

An independent tester (a model) showed it. After another mount's append and `close`, `sendfile`, `splice`,
`copy_file_range`, `FIONREAD` and page faults on an open descriptor find the old end.

The kernel compares with its cached size, and sends no request. The extension would have to wait until each kernel that
has the file open knows the new size.

No fix has been attempted yet. `tests/reproducers/programs/known_sendfile_stops_at_old_size.py` is an expected failure.
