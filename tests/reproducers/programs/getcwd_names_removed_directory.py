"""`getcwd` returns a path after another mount has removed or replaced the working directory.

Trigger: no fault and no race. A process on mount 0 works in a directory, and calls only `getcwd`.
Mount 1 removes the directory, removes its whole tree, or renames another directory over it.
Expected: `getcwd` fails with ENOENT as soon as that call has returned, as on ext4.
Control: mount 0 makes the change.
"""

import os
import shutil

from support.runner import IS_CONTROL, run_on_mounts


def remove_directory(tree_path):
    os.rmdir(f"{tree_path}/build/objects")


def replace_directory(tree_path):
    os.mkdir(f"{tree_path}/new")
    os.rename(f"{tree_path}/new", f"{tree_path}/build/objects")


def run_case(mount_paths):
    outdated_paths = []
    for index, change_tree in enumerate([remove_directory, replace_directory, shutil.rmtree] * 3):
        name = f"{change_tree.__name__}{index}"
        os.makedirs(f"{mount_paths[0]}/{name}/build/objects")
        os.chdir(f"{mount_paths[0]}/{name}/build/objects")
        change_tree(f"{mount_paths[0 if IS_CONTROL else 1]}/{name}")
        try:
            outdated_paths.append(os.path.relpath(os.getcwd(), mount_paths[0]))
        except FileNotFoundError:
            pass
    return [], outdated_paths


run_on_mounts(run_case)
