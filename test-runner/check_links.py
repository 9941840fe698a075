"""Fails if a Markdown link, or a page of the manual or the journal that a file names, has no target."""

import functools
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from modules import ROOT_DIRECTORY

CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
RELATIVE_LINK = re.compile(r"\]\(([^):#\s]*)(?:#([^)\s]+))?\)")
PAGE_PATH = re.compile(r"(?<![\w./-])((?:docs|journal)/[\w./-]+\.md)")
HEADING = re.compile(r"^#+ (.+)$", re.MULTILINE)


@functools.cache
def read_anchors(page: Path) -> set[str]:
    headings = HEADING.findall(CODE_BLOCK.sub("", page.read_text()))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_broken_links(file: Path) -> Iterator[str]:
    text = file.read_text()
    # A journal entry describes the manual of its own time, so only its links to other entries are checked.
    journal_directory = ROOT_DIRECTORY / "journal"
    is_journal = file.is_relative_to(journal_directory)
    if not is_journal:
        yield from (path for path in PAGE_PATH.findall(text) if not (ROOT_DIRECTORY / path).exists())
    if file.suffix == ".md":
        for path, anchor in RELATIVE_LINK.findall(CODE_BLOCK.sub("", text)):
            target = (file.parent / path).resolve() if path else file
            if is_journal and not target.is_relative_to(journal_directory):
                continue
            if not target.exists() or (anchor and target.suffix == ".md" and anchor not in read_anchors(target)):
                yield f"{path}#{anchor}" if anchor else path


def main() -> None:
    command = ["git", "grep", "--untracked", "-I", "-l", "-F", "-e", "](", "-e", ".md"]
    names = subprocess.check_output(command, cwd=ROOT_DIRECTORY, text=True).splitlines()
    errors = [f"{name}: {link} has no target" for name in names for link in find_broken_links(ROOT_DIRECTORY / name)]
    if errors:
        sys.exit("\n".join(errors))


if __name__ == "__main__":
    main()
