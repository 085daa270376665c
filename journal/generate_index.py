#!/usr/bin/env python3
"""Writes README.md from each entry's title and optional `> summary` line."""

import argparse
import sys
from pathlib import Path

JOURNAL_DIRECTORY = Path(__file__).resolve().parent
TEMPLATE = """\
# Journal

Figures and names are those of each entry's time.
The [manual](../README.md#documentation) describes the present.
`journal/generate_index.py` writes this page.

## Decisions

One entry per design decision: the problem, the options with their numbers, and what failed.
**Superseded** marks a design that the code no longer has.

| entry | decision |
|---|---|
{decisions}

## Bugs

Each file begins with the common cause of its area.
Each section is one bug: who found it, how it showed, its cause, its fix and its test.
A section describes its bug as it stood then.
The [known issues](../README.md#known-issues) list those that are open.
Ids such as K1 are those of the review of 0.4.0.

| area | bugs |
|---|--:|
{bugs}

### Bugs found since 0.6.0

Each has a file of its own.

{single_bugs}
"""


def format_decision_row(path: Path) -> str:
    title, _, first_line, *_ = path.read_text(encoding="utf-8").splitlines()
    summary = first_line if first_line.startswith("> ") else title
    return f"| [{path.stem}](decisions/{path.name}) | {summary[2:]} |"


def format_area_row(path: Path) -> str:
    title, *lines = path.read_text(encoding="utf-8").splitlines()
    return f"| [{title[2:]}](bugs/{path.name}) | {sum(line.startswith('## ') for line in lines)} |"


def format_bug_item(path: Path) -> str:
    title = path.read_text(encoding="utf-8").partition("\n")[0]
    return f"- [{title[2:]}]({path.relative_to(JOURNAL_DIRECTORY).as_posix()})"


def format_index() -> str:
    return TEMPLATE.format(
        decisions="\n".join(map(format_decision_row, sorted(JOURNAL_DIRECTORY.glob("decisions/*.md")))),
        bugs="\n".join(map(format_area_row, sorted(JOURNAL_DIRECTORY.glob("bugs/*.md")))),
        single_bugs="\n".join(map(format_bug_item, sorted(JOURNAL_DIRECTORY.glob("bugs/0.*/*.md")))),
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="only fail if README.md is outdated")
    index_path = JOURNAL_DIRECTORY / "README.md"
    if not parser.parse_args().check:
        index_path.write_text(format_index(), encoding="utf-8")
    elif index_path.read_text(encoding="utf-8") != format_index():
        sys.exit(f"{index_path} is outdated: run journal/generate_index.py")
