# Bug 3541: a hard link in a cut office blocks a change through a descriptor

Status: open.

Found by a developer (a model), who tried the remainder of [bug 670](bug-670-hard-link-blocks-writer.md).

## Symptom

An office linked a shared file into its own new directory, and was cut off. A process in another office had the file open, and a third mount had
changed the mode of its directory. An append through `/proc/PID/fd` waited until the cut ended.

## Cause

By the code, the mount has then leased none of the file's paths. It pins the ancestors of the parent with the lowest inode id, which the cut office holds.

## Attempts

None. The mount would have to request the paths of all links at once, and use the first that is granted.

## Tests

`tests/reproducers/faults/hard_link_in_cut_office_blocks_writer.py --descriptor` is an expected failure. It showed the wait in 4 of 4 runs, and passes with a copy
in place of the link.

## Cost

None.
