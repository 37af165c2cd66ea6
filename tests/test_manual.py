"""The manual names only commands and options that exist, and every command."""

import re

import typer

from oddspan.cli.main import app

COMMANDS = typer.main.get_command(app).commands


def command_lines(root):
    """Each page, command and rest of its line, in code."""
    for page in [root / "README.md", root / "CHANGELOG.md", *(root / "docs").glob("*.md")]:
        code = re.findall(r"```(.*?)```|`([^`\n]+)`", page.read_text("utf-8").replace("\\\n", ""), re.DOTALL)
        for line in re.split(r"\n|&&", "\n".join(map("".join, code))):
            if found := re.search(r"(?:^|bin/|[)$:] )oddspan ([a-z][\w-]*)([^#]*)", line.strip()):
                yield page.name, *found.groups()


def options_of(command):
    return {option for each in COMMANDS[command].params for option in (*each.opts, *each.secondary_opts)}


def test_the_manual_names_every_command_and_no_other(pytestconfig):
    assert {command for _, command, _ in command_lines(pytestconfig.rootpath)} == COMMANDS.keys()


def test_each_option_in_the_manual_is_one_of_its_command(pytestconfig):
    lines = command_lines(pytestconfig.rootpath)
    used = [(*place, option) for *place, rest in lines for option in re.findall(r" (--[\w-]+)", rest)]
    assert used and [each for each in used if each[2] not in options_of(each[1])] == []
