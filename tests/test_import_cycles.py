"""The top-level modules of each crate import each other without a cycle."""

import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
CRATE_DIRECTORIES = sorted(
    path.parent for parent in ("crates", "tools") for path in ROOT.glob(f"{parent}/*/Cargo.toml")
)
# Delete a name once scripts/find_import_cycles.py prints nothing for that crate.
CYCLIC_CRATES = {"raftvec"} | {
    f"raftvec-{name}"
    for name in (
        *("api", "backup", "bench", "bulk", "harness", "http", "log"),
        *("priority", "rejoin", "replication", "simulation", "store", "transfer"),
    )
}


def find_cyclic_imports(crate_directory):
    """Returns `source -> target` for each pair of modules that is part of a cycle."""
    command = [sys.executable, ROOT / "scripts/find_import_cycles.py", crate_directory]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (result.returncode, result.stderr) == (bool(result.stdout), "")
    return {line.partition(":")[0] for line in result.stdout.splitlines()}


@pytest.mark.parametrize("directory", CRATE_DIRECTORIES, ids=lambda directory: directory.name)
def test_no_module_is_part_of_an_import_cycle(directory):
    imports = find_cyclic_imports(directory)
    if imports and directory.name in CYCLIC_CRATES:
        pytest.xfail("a known import cycle")
    assert imports == set()


@pytest.mark.parametrize(
    ("file", "code", "expected_imports"),
    [
        ("b.rs", "use crate::a::Item;", {"a -> b", "b -> a"}),
        ("b.rs", "fn run() { crate::a::run(); }", {"a -> b", "b -> a"}),
        ("b.rs", "use super::a;", {"a -> b", "b -> a"}),
        ("b.rs", "use crate::{\n    d::{X, Y},\n    a::Item,\n};", {"a -> b", "b -> a"}),
        ("b.rs", "use crate::Item;", {"a -> b", "b -> a"}),
        ("b.rs", "use crate::Alias;", {"a -> b", "b -> Alias", "Alias -> a"}),
        ("b.rs", "use crate::c::X;", {"a -> b", "b -> c", "c -> a"}),
        ("b/inner.rs", "use super::super::a;", {"a -> b", "b -> a"}),
        ("b/inner.rs", "use super::a;", set()),
        ("b.rs", "/// See [`crate::a`].", set()),
        ("b.rs", "#[cfg(test)]\nmod tests {\n    use crate::a;\n}", set()),
    ],
)
def test_each_form_of_import_is_found(tmp_path, file, code, expected_imports):
    sources = {
        "lib.rs": "mod a;\nmod b;\nmod c;\npub use a::{Item};\ntype Alias = a::Item;\n",
        "a.rs": "use crate::b::run;\n",
        "b.rs": "mod inner;\n",
        "b/inner.rs": "",
        "c.rs": "use crate::a::Item;\n",
    }
    sources[file] += code
    (tmp_path / "src/b").mkdir(parents=True)
    (tmp_path / "Cargo.toml").touch()
    for name, source in sources.items():
        (tmp_path / "src" / name).write_text(source)
    assert find_cyclic_imports(tmp_path) == expected_imports
