"""Usage: check_layers.py DIRECTORY

Reports each include within DIRECTORY that does not point to an earlier line of its layers.txt.
"""

import re
import sys
from pathlib import Path


def find_layer(patterns: list[str], path: Path) -> int | None:
    return next((index for index, pattern in enumerate(patterns) if path.match(pattern)), None)


def list_violations(directory: Path) -> list[str]:
    layers_path = directory / "layers.txt"
    lines = [line.partition("#")[0].strip() for line in layers_path.read_text().splitlines()]
    patterns = [f"{directory.name}/{line}" for line in lines if line]
    errors = []
    for path in sorted([*directory.rglob("*.h"), *directory.rglob("*.cpp")]):
        layer_index = find_layer(patterns, path)
        if layer_index is None:
            errors.append(f"{path}: matches no line of {layers_path}")
            continue
        for header in re.findall(r'#include "(.*)"', path.read_text()):
            if (find_layer(patterns, Path(header)) or 0) > layer_index:
                errors.append(f"{path}: header={header} is in a later layer of {layers_path}")
    return errors


if __name__ == "__main__":
    sys.exit("\n".join(list_violations(Path(sys.argv[1]))) or 0)
