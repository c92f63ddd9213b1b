# Bug 3807: `stat` of a replaced file gives `ESTALE` after a harmless local `chmod` of an ancestor

Status: fixed. No release had it.

Found by an independent tester (a model), in the fix of bug 3625.

## Symptom

4 to 8 of about 5,000 calls of the owner failed while another mount replaced the file, after one `chmod 750` on the owner's own mount.

## Cause

A local reopening was not recorded, so each local change counted as a closing to every user.

## Fix

A directory that has a record also records its later local changes. Its former states then show to whom it was closed.

## Tests

`tests/reproducers/permissions/owner_gets_estale_for_replaced_file.py --local`

## Cost

A reopening renews the record, so each thread is checked once more.
