"""The manual describes exactly the commands and options that the program offers."""

import re

from harness import REPOSITORY, run_epochfs

MANUAL = "\n".join(path.read_text() for path in sorted((REPOSITORY / "docs").glob("*.md")))
COMMANDS_PAGE = (REPOSITORY / "docs/commands.md").read_text()


def read_help_texts(command=()):
    """Maps `command` and each command beneath it to its help text."""
    text = run_epochfs(*command, "--help").stdout
    texts = {command: text}
    section = text.partition("\nSubcommands:\n")[2].partition("\n\n")[0]
    for name in re.findall(r"^  (\S+)", section, re.MULTILINE):
        texts |= read_help_texts((*command, name))
    return texts


def list_options(text):
    return set(re.findall(r"(?<![\w-])--[a-z][a-z-]+", text))


def test_the_manual_names_each_command():
    commands = [command for command in read_help_texts() if command]
    assert ("admin", "status") in commands

    def is_named(command):
        return re.search(rf"(`|epochfs ){' '.join(command)}[` ]", MANUAL)

    assert [command for command in commands if not is_named(command)] == []


def test_the_manual_and_the_help_have_the_same_options():
    help_options = list_options("".join(read_help_texts().values()))
    product_sections = re.sub(r"## Building, .*?\n## ", "", COMMANDS_PAGE, flags=re.DOTALL)

    assert help_options - list_options(MANUAL) == set()
    assert list_options(product_sections.replace("--spare-*", "")) - help_options == set()


def test_the_manual_and_the_help_have_the_same_mount_options():
    def list_names(cells):
        return {
            option.partition("=")[0].strip("` ") for cell in cells for option in cell.split(",")
        }

    help_text = run_epochfs("mount", "--help").stdout.partition("Mount options (-o):")[2]
    table = COMMANDS_PAGE.partition("| Option of `-o` |")[2].partition("\n\n")[0]

    help_names = list_names(re.findall(r"^  ((?:\w+, )*\w+)", help_text, re.MULTILINE))
    assert "subdir" in help_names
    assert list_names(re.findall(r"^\| (`.*?`) \|", table, re.MULTILINE)) == help_names
