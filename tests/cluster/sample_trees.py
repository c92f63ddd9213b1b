"""Creates trees, and describes them for a comparison. A description is valid JSON."""

import hashlib
import os
import stat
import subprocess

from posix_support import FILE_CAPABILITY

MIB = 1 << 20


def describe_object(path):
    status = path.lstat()
    names = os.listxattr(path, follow_symlinks=False)
    description = {
        "owner": [status.st_uid, status.st_gid],
        "mode": status.st_mode,
        "mtime_ns": status.st_mtime_ns,
        "rdev": status.st_rdev,
        "attributes": {
            name: os.getxattr(path, name, follow_symlinks=False).hex() for name in names
        },
    }
    if stat.S_ISREG(status.st_mode):
        description["content"] = hashlib.sha256(path.read_bytes()).hexdigest()
    elif stat.S_ISLNK(status.st_mode):
        description["content"] = os.readlink(path)
    return description


def describe_tree(root):
    """Maps each relative path to its attributes, its content and the first name of its inode."""
    first_names = {}
    return {
        name: describe_object(root / name)
        | {"first_name": first_names.setdefault((root / name).lstat().st_ino, name)}
        for name in sorted(str(path.relative_to(root)) for path in [root, *root.rglob("*")])
    }


def create_files(root, directory_count, file_count):
    """Also links the first file of each directory into the previous directory."""
    for index in range(directory_count):
        (root / f"d{index}").mkdir(parents=True)
        for file_index in range(file_count):
            (root / f"d{index}/f{file_index}").write_text(f"{index} {file_index}\n" * file_index)
        if index > 0:
            os.link(root / f"d{index}/f0", root / f"d{index - 1}/link")


def create_sample_tree(root):
    """Fills `root` with every type of object and attribute. Needs root."""
    create_files(root / "tree", directory_count=3, file_count=3)
    (root / os.fsdecode(b"line\nbreak \xff")).write_bytes(bytes(range(251)) * (3 * MIB // 251))
    (root / "symlink").symlink_to("absent target")
    os.setxattr(root / "symlink", "trusted.note", b"on a link", follow_symlinks=False)
    os.link(root / "symlink", root / "tree/symlink", follow_symlinks=False)
    os.mkfifo(root / "fifo", 0o640)
    os.mknod(root / "device", stat.S_IFCHR | 0o600, os.makedev(240, 70000))
    os.mknod(root / "socket", stat.S_IFSOCK | 0o755)
    shared = root / "shared"
    (shared / "plain").mkdir(parents=True)
    (shared / "program").write_text("content")
    for path, mode, owner in [(shared, 0o2750, 1001), (shared / "program", 0o6750, 1002)]:
        os.chown(path, owner, owner + 1000)
        path.chmod(mode)
        os.setxattr(path, "user.binary", b"\0\xff")
    os.setxattr(shared / "program", "security.capability", FILE_CAPABILITY)
    subprocess.run(["setfacl", "-m", "u:1003:r", shared / "program", root / "fifo"], check=True)
    subprocess.run(["setfacl", "-m", "g:1004:rx,d:u:1005:rwx", shared], check=True)
    os.utime(root / "fifo", ns=(1_000_000_001, -1_234_567_891))
    root.chmod(0o1711)
