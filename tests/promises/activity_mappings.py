"""Activities in which a mapping on one mount competes with changes from the others."""

import os
import stat
import time
from contextlib import suppress
from dataclasses import replace

from promises.activity import Activity
from promises.history import (
    MappedSecret,
    RegisterRead,
    RegisterWrite,
    SecretClose,
    SecretOpen,
    SecretRemoval,
    get_error_name,
)
from promises.layout import (
    INTEGER_BYTES,
    REGISTER_FILE,
    SHARED,
    decode_integer,
    encode_integer,
    format_secret_name,
    list_register_names,
    read_inode_id,
)
from promises.mapping import PAGE_BYTES, MappedPage, map_page
from promises.stream import capture_error, forbid_space_error

SECRET_WAIT_SECONDS = 0.8


def read_registers(descriptor: int, mount_count: int) -> dict[str, int]:
    page = os.pread(descriptor, PAGE_BYTES, 0)
    names = list_register_names(mount_count)
    return {name: decode_integer(page[i * INTEGER_BYTES :]) for i, name in enumerate(names)}


def update_registers(activity: Activity) -> None:
    """All registers are in one page. Each mount stores to one of its own and writes another."""
    with activity.open_shared(REGISTER_FILE) as descriptor, map_page(descriptor) as page:
        while activity.is_running():
            update_register(activity, descriptor, page)
            start_ns = time.time_ns()
            values = read_registers(descriptor, activity.workload.mount_count)
            activity.history.append_record(RegisterRead(*activity.make_header(start_ns), values))
            activity.sleep_randomly(0, 0.02, 0.1)


def update_register(activity: Activity, descriptor: int, page: MappedPage) -> None:
    """The value is the current time, so that it ascends across failures."""
    method = activity.random.choice(["write", "write", "msync", "fsync"])
    name = f"{'written' if method == 'write' else 'stored'}-{activity.workload.mount_index}"
    offset = list_register_names(activity.workload.mount_count).index(name) * INTEGER_BYTES
    value = time.time_ns()
    if method == "write":
        os.pwrite(descriptor, encode_integer(value), offset)
    else:
        page.store_integer(offset, value)
    write = RegisterWrite(*activity.make_header(value), name, value)
    if method != "write":
        activity.sleep_randomly(0, 0.05, 0.2)
    with forbid_space_error():
        if method == "msync":
            page.sync_page()
        else:
            os.fsync(descriptor)
    activity.history.append_record(replace(write, saved_ns=time.time_ns()))


def erase_secrets(activity: Activity) -> None:
    """Creates a file with a secret, gives others time to map it, erases it and loosens the mode."""
    name = format_secret_name(activity.workload.mount_index)
    path = f"{SHARED}/{name}"
    while activity.is_running():
        with suppress(FileNotFoundError), forbid_space_error():
            remove_secret(activity, name)
        descriptor = os.open(path, os.O_CREAT | os.O_EXCL | os.O_RDWR, 0o600, dir_fd=activity.root)
        with open(descriptor, "r+b", 0):
            os.pwrite(descriptor, b"erased".ljust(PAGE_BYTES), 0)
            with forbid_space_error():
                os.fsync(descriptor)
            activity.sleep_randomly(0.2, 0.4)
            os.pwrite(descriptor, b"public", 0)
            os.fchmod(descriptor, 0o644)
        time.sleep(0.1)


def remove_secret(activity: Activity, name: str) -> None:
    """Only this process changes the entry `name`, so the unlink removes the inode that it found."""
    with activity.open_shared(name, os.O_PATH) as descriptor:
        inode_id = read_inode_id(descriptor)
    start_ns = time.time_ns()
    error = capture_error(lambda: os.unlink(f"{SHARED}/{name}", dir_fd=activity.root))
    removal = SecretRemoval(*activity.make_header(start_ns), inode_id)
    activity.history.append_record(replace(removal, error=get_error_name(error)))
    if error:
        raise error


def store_beside_secrets(activity: Activity) -> None:
    """Keeps a page of the next mount's secret dirty while that mount erases the secret."""
    workload = activity.workload
    name = format_secret_name((workload.mount_index + 1) % workload.mount_count)
    while activity.is_running():
        time.sleep(0.03)
        start_ns = time.time_ns()
        with suppress(FileNotFoundError), activity.open_shared(name) as descriptor:
            inode_id = read_inode_id(descriptor)
            activity.history.append_record(SecretOpen(*activity.make_header(start_ns), inode_id))
            if os.pread(descriptor, PAGE_BYTES, 0).startswith(b"erased"):
                store_beside_secret(activity, descriptor)
        activity.history.append_record(SecretClose(*activity.make_header(time.time_ns())))


def store_beside_secret(activity: Activity, descriptor: int) -> None:
    start_ns = time.time_ns()
    with map_page(descriptor) as page:
        page.store_integer(PAGE_BYTES - INTEGER_BYTES, start_ns)
        mapped_content = page.load_bytes(len("erased")).decode()
        activity.sleep_randomly(0.3, SECRET_WAIT_SECONDS)
        with forbid_space_error():
            page.sync_page()
    mode = stat.S_IMODE(os.fstat(descriptor).st_mode)
    content = os.pread(descriptor, len("erased"), 0).decode()
    record = MappedSecret(*activity.make_header(start_ns), mapped_content, mode, content)
    activity.history.append_record(record)
