"""Usage: check_links.py MARKDOWN_FILE...

Reports each relative link whose file or heading does not exist.
"""

import re
import sys
from pathlib import Path

CODE_BLOCK_PATTERN = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN_PATTERN = re.compile(r"`[^`\n]*`")
HEADING_PATTERN = re.compile(r"^#+ (.*)", re.MULTILINE)
RELATIVE_LINK_PATTERN = re.compile(r"\]\(([^):\s]+)\)")


def read_prose(path: Path) -> str:
    return CODE_BLOCK_PATTERN.sub("", path.read_text())


def list_anchors(path: Path) -> set[str]:
    headings = HEADING_PATTERN.findall(read_prose(path))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_broken_links(path: Path) -> list[str]:
    errors = []
    for link in RELATIVE_LINK_PATTERN.findall(CODE_SPAN_PATTERN.sub("", read_prose(path))):
        name, _, anchor = link.partition("#")
        target = path.parent / name if name else path
        if not target.exists():
            errors.append(f"{path}: link={link} names no file")
        elif anchor and anchor not in list_anchors(target):
            errors.append(f"{path}: link={link} names no heading")
    return errors


if __name__ == "__main__":
    messages = [error for name in sys.argv[1:] for error in list_broken_links(Path(name))]
    sys.exit("\n".join(messages) or 0)
