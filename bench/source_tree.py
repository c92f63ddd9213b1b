"""The inputs of the workloads, on the local disk. Each is prepared once, when first needed."""

import multiprocessing
import os
import shutil
from functools import cached_property
from pathlib import Path

from comparison import run_command

COPY_PROCESS_COUNT = 32


class SourceTree:
    def __init__(self, path: Path, output_directory: Path) -> None:
        self.path = path
        self._output_stem = output_directory / f"{path.name}-input"

    @cached_property
    def file_names(self) -> list[str]:
        """The regular files, relative to `path`."""
        return run_command("find", self.path, "-type", "f", "-printf", "%P\n").splitlines()

    @cached_property
    def archive(self) -> Path:
        """Uncompressed, because xz is slower than any file system."""
        archive = self._output_stem.with_suffix(".tar")
        run_command("tar", "-cf", archive, "--sort=name", "-C", self.path, ".")
        run_command("sync", "--file-system", archive)
        return archive

    @cached_property
    def repository(self) -> Path:
        repository = self._output_stem.with_suffix(".git")
        run_command("git", "init", "--bare", repository)
        git = ["git", f"--git-dir={repository}", f"--work-tree={self.path}"]
        for setting in ("user.name=bench", "user.email=bench@example.com", "gc.auto=0"):
            git += ["-c", setting]
        run_command(*git, "-c", "core.bigFileThreshold=0", "add", "--all", "--force")
        run_command(*git, "commit", "--quiet", "--message", "Import")
        run_command("sync", "--file-system", repository)
        return repository

    def copy_concurrently(self, destination: Path) -> None:
        """Overlaps the waits of `close`, for workloads that do not time the copy."""
        shutil.copytree(self.path, destination, symlinks=True, copy_function=lambda *paths: None)
        self.copy_files(self.file_names, destination)

    def copy_files(self, names: list[str], destination: Path) -> None:
        paths = [(os.path.join(self.path, n), os.path.join(destination, n)) for n in names]
        with multiprocessing.Pool(COPY_PROCESS_COUNT) as pool:
            pool.starmap(shutil.copy2, paths)


class LinuxSource:
    def __init__(self, archive: Path, directory: Path) -> None:
        self._archive = archive
        self._directory = directory
        self._trees: dict[str, SourceTree] = {}

    def get_tree(self, subtree: str = "") -> SourceTree:
        root = self._directory / "linux"
        if not root.exists():
            root.mkdir()
            unpack = ["tar", "-xf", self._archive, "-I", "xz -T0", "--strip-components=1"]
            run_command(*unpack, "-C", root)
            # Debian's version ignores the whole tree, so `git status` would skip part of its work.
            (root / ".gitignore").unlink()
            run_command("sync", "--file-system", root)
        return self._trees.setdefault(subtree, SourceTree(root / subtree, self._directory))
