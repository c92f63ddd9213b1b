"""Mounts through mount(8) and the packaged helpers, in the reproducer's mount namespace."""

import shutil

from harness import REPOSITORY
from support.processes import EPOCHFS, get_status, run_command


def install_mount_helpers(cluster, options=""):
    """Overlays /usr with the helpers, and /etc/fstab with one entry. Returns its mount point."""
    packaging = REPOSITORY / "packaging"
    package = cluster.work_directory / "package"
    mount_path = cluster.work_directory / "shared"
    for directory in (package / "bin", package / "sbin", mount_path):
        directory.mkdir(parents=True)
    (package / "bin/epochfs").symlink_to(EPOCHFS)
    shutil.copy(packaging / "mount.epochfs", package / "sbin")
    for type_name in ("fuse", "fuseblk"):
        shutil.copy(packaging / "mount.epochfs", package / f"sbin/mount.{type_name}.epochfs")
        shutil.copy(packaging / "umount.epochfs", package / f"sbin/umount.{type_name}.epochfs")
    fstab_path = cluster.work_directory / "fstab"
    fstab_path.write_text(
        f"{','.join(cluster.list_server_addresses())} {mount_path} epochfs _netdev,site=site-0,"
        f"credential={cluster.directory}/credentials/admin.pem,"
        f"state_directory={cluster.work_directory}/state,metrics=none{options} 0 0\n"
    )
    run_command("mount", "-t", "tmpfs", "tmpfs", "/run")
    run_command("mount", "-t", "overlay", "overlay", "-o", f"lowerdir={package}:/usr", "/usr")
    run_command("mount", "--bind", fstab_path, "/etc/fstab")
    return mount_path


def register_background_mount(cluster, mount_path):
    """Makes the cluster stop the daemon of `mount_path`."""
    cluster.pids["mount-background"] = get_status(mount_path)["daemon_pid"]


def mount_from_fstab(cluster, mount_path):
    run_command("mount", mount_path)
    register_background_mount(cluster, mount_path)


def get_mount_options(mount_path):
    return run_command(
        "findmnt", "--noheadings", "--output", "VFS-OPTIONS", "--mountpoint", mount_path
    ).stdout.strip()
