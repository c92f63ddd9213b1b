"""After another mount moves a working directory, ".." and getcwd are old, or ELOOP.

Trigger: another mount moves a process's working directory to another parent. In the second case it
also moves the former parent below that directory.
Expected: "../config" is the file of the new parent, getcwd gives the new path, and the former
parent can be looked up.
Control: the moves run on the process's mount.
"""

import os

from support.files import get_outcome, read_file, write_file
from support.processes import flush_mount
from support.runner import IS_CONTROL, run_on_mounts


def run_case(mounts):
    mover = mounts[0 if IS_CONTROL else 1]
    for name in ("old/build", "new", "outer/inner"):
        os.makedirs(f"{mounts[0]}/{name}")
    for name in ("old", "new"):
        write_file(f"{mounts[0]}/{name}/config", name.encode())

    os.chdir(f"{mounts[0]}/old/build")
    os.rename(f"{mover}/old/build", f"{mover}/new/build")
    flush_mount(mover)
    actual = {"../config": read_file("../config"), "getcwd": os.getcwd().removeprefix(mounts[0])}

    os.chdir(f"{mounts[0]}/outer/inner")
    os.rename(f"{mover}/outer/inner", f"{mover}/inner")
    os.rename(f"{mover}/outer", f"{mover}/inner/outer")
    actual["listing of the former parent"] = get_outcome(os.listdir, "outer")
    return {
        "../config": b"new",
        "getcwd": "/new/build",
        "listing of the former parent": "ok",
    }, actual


run_on_mounts(run_case)
