#!/usr/bin/env python3
"""Fails if a relative link of a Markdown file names a missing file or heading."""

import re
import subprocess
import sys
from pathlib import Path


def read_prose(path: Path) -> str:
    """Returns the text of `path` without its code blocks."""
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.DOTALL)


def list_anchors(path: Path) -> set[str]:
    headings = re.findall(r"^#+ (.+)$", read_prose(path), flags=re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_broken_links(page: Path) -> list[str]:
    broken_links = []
    for name, anchor in re.findall(r"\]\(([^)#\s:]*)(?:#([^)\s]+))?\)", read_prose(page)):
        target = page.parent / name if name else page
        if not target.exists() or (anchor and target.suffix == ".md" and anchor not in list_anchors(target)):
            broken_links.append(f"FAIL {page} links to the missing {name}{anchor and '#'}{anchor}")
    return broken_links


if __name__ == "__main__":
    pages = subprocess.check_output(["git", "ls-files", "*.md"], text=True).splitlines()
    sys.exit("\n".join(link for page in pages for link in list_broken_links(Path(page))) or None)
