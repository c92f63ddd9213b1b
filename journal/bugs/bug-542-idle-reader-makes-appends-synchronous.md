# Bug 542: an idle reader on another mount makes each append wait

Status: open.

Found by an independent tester (a model).

## Symptom

Each small append takes three round trips, 135 ms at 40 ms, and waits during a cut. It took 0.5 ms in 0.2.0.

## Cause

The fix of bug 52: a resize returns only once every kernel that has the file open has the new size.

## Fix

None. `sendfile` and page faults use the kernel's size without a request, so a local append would leave them a
wrong answer after its call has returned. The daemon cannot know whether a reader will make such a call. The right
answer is kept, at the cost of the local write.

## Tests

`tests/reproducers/sharing/idle_reader_makes_appends_synchronous.py` is an expected failure.

## Cost

See the symptom.
