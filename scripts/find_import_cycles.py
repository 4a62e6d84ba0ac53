#!/usr/bin/env python3
"""Prints the imports that form cycles among the top-level modules of a Rust crate.

Tests are left out. A name that the crate's root imports counts as part of the module that defines
it, and an item that the root defines counts as a module. The exit status is 1 if there is a cycle.
"""

import argparse
import re
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

TEST_ITEM_PATTERN = re.compile(
    r"^#\[cfg\(test\)\]\n(?:[^{;]*;|[^{;]*\{.*?^\})", flags=re.MULTILINE | re.DOTALL
)
ROOT_ITEM_PATTERN = re.compile(
    r"^(?:pub\S* )?(?:async )?(?:type|struct|enum|trait|fn|const|static) (\w+)"
    r"((?:[^{;]*;|[^{;]*\{.*?^\}))",
    flags=re.MULTILINE | re.DOTALL,
)


class Import(NamedTuple):
    """A path in the module `source` that leads into the module `target`."""

    source: str
    target: str
    file: Path
    text: str


def read_code(file: Path) -> str:
    """Returns the text without comment lines and items that only tests compile."""
    return TEST_ITEM_PATTERN.sub("", re.sub(r"(?m)^\s*//.*", "", file.read_text()))


def split_group(text: str) -> Iterator[str]:
    """Yields the path at the start of `text`, or each path of the group in braces there."""
    if not text.startswith("{"):
        yield from re.findall(r"^\w+(?:::\w+)*(?:::\{[^{}]*\})?", text)
        return
    depth = 0
    for index, character in enumerate(text):
        depth += {"{": 1, "}": -1}.get(character, 0)
        if depth == 0:
            return
        if depth == 1 and character in "{,":
            yield from split_group(text[index + 1 :].lstrip())


def list_module_files(file: Path, directory: Path) -> Iterator[Path]:
    """Yields `file` and the files of the submodules that it declares, which are in `directory`."""
    yield file
    for name in re.findall(r"(?m)^(?:pub\S* )?mod (\w+);", read_code(file)):
        for path in directory / f"{name}.rs", directory / name / "mod.rs":
            if path.exists():
                yield from list_module_files(path, directory / name)


def list_imports(crate_directory: Path) -> Iterator[Import]:
    """Yields the paths that start at the crate's root, also those within one module."""
    directory = crate_directory / "src"
    root = directory / ("lib.rs" if (directory / "lib.rs").exists() else "main.rs")
    root_code = read_code(root)
    defining_modules = {
        name: module
        for module, rest in re.findall(r"use (?:self::|crate::)?(\w+)::([^;]*);", root_code)
        for name in re.findall(r"(\w+)\s*(?:[,}]|$)", rest)
    }

    def resolve_path(source: str, file: Path, text: str) -> Import:
        name = text.partition("::")[0]
        return Import(source, defining_modules.get(name, name), file, " ".join(text.split()))

    for name, body in ROOT_ITEM_PATTERN.findall(root_code):
        # The first word of a line in an enum is a variant, and no type.
        code = re.sub(r"(?m)^ +[A-Z]\w*", "", body) if f"enum {name}" in root_code else body
        for text in re.findall(r"(?<![\w:.])(?:crate::)?(\w+::\w+|[A-Z]\w+)", code):
            yield resolve_path(name, root, text)
    for file in list(list_module_files(root, directory))[1:]:
        parts = file.relative_to(directory).with_suffix("").parts
        depth = len(parts) - (parts[-1] == "mod")
        code = read_code(file)
        for match in re.finditer(rf"(?<![\w:])(?:crate::|(?:super::){{{depth}}})", code):
            for text in split_group(code[match.end() :]):
                yield resolve_path(parts[0], file, text)


def find_cyclic_imports(crate_directory: Path) -> list[Import]:
    """Returns each import from whose target a chain of imports leads back to its source."""
    imports = {entry for entry in list_imports(crate_directory) if entry.source != entry.target}
    paths = {(entry.source, entry.target) for entry in imports}
    for module in {source for source, _ in paths}:
        sources = [source for source, target in paths if target == module]
        targets = [target for source, target in paths if source == module]
        paths.update((source, target) for source in sources for target in targets)
    return sorted(entry for entry in imports if (entry.target, entry.source) in paths)


def main() -> int:
    """Prints one line for each cyclic import."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("crate_directory", type=Path)
    crate_directory = parser.parse_args().crate_directory
    if not (crate_directory / "Cargo.toml").is_file():
        parser.error(f"crate_directory={crate_directory} has no Cargo.toml")
    imports = find_cyclic_imports(crate_directory)
    for entry in imports:
        file = entry.file.relative_to(crate_directory)
        sys.stdout.write(f"{entry.source} -> {entry.target}: {file}: {entry.text}\n")
    return 1 if imports else 0


if __name__ == "__main__":
    sys.exit(main())
