"""After another mount renames a running program, /proc/PID/exe names another file.

Trigger: no fault and no race. Mount 0 runs `tool`. Mount 1 renames it to `tool.old` and installs
another `tool`.
Expected: the link /proc/PID/exe ends in `tool.old`, as on ext4, also after a lookup of both names.
Control: mount 0 renames and installs the program.
"""

import os
import shutil
import subprocess

from support.runner import IS_CONTROL, run_on_mounts


def read_program_name(process):
    return os.path.basename(os.readlink(f"/proc/{process.pid}/exe"))


def run_case(mount_paths):
    path = f"{mount_paths[0]}/tool"
    shutil.copy("/bin/sleep", path)
    process = subprocess.Popen([path, "infinity"])
    installed_path = f"{mount_paths[0 if IS_CONTROL else 1]}/tool"
    os.rename(installed_path, f"{installed_path}.old")
    shutil.copy("/bin/true", installed_path)
    names = [read_program_name(process)]
    os.stat(path)
    os.stat(f"{path}.old")
    names.append(read_program_name(process))
    process.kill()
    return ["tool.old"] * 2, names


run_on_mounts(run_case)
