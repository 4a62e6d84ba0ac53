"""Checks the README and docs/ against the repository and a running cluster."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from local_cluster import run_cluster

ROOT = Path(__file__).parent.parent
PAGES = [ROOT / "README.md", *sorted(ROOT.glob("docs/**/*.md"))]
DOCUMENTED_URL = "http://127.0.0.1:6333"


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def assert_links_resolve(page):
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
        target = page.parent / path if path else page
        assert target.exists(), page
        assert not anchor or anchor in list_anchors(target), page


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_links_resolve(page):
    assert_links_resolve(page)


def test_links_resolve_in_the_package(package_directory):
    pages = list(package_directory.rglob("*.md"))
    assert len(pages) > len(PAGES)
    for page in pages:
        assert_links_resolve(page)


def test_guarantees_name_existing_tests():
    paths = [
        *ROOT.glob("crates/**/*.rs"),
        *ROOT.glob("tools/**/*.rs"),
        *ROOT.glob("tests/test_*.py"),
    ]
    source = "".join(path.read_text() for path in paths)
    names = re.findall(
        r"`((?:[a-z\d]+_){3,}[a-z\d]+)`", (ROOT / "docs/reference/guarantees.md").read_text()
    )
    assert names
    assert set(names) - set(re.findall(r"(?:fn|def) (\w+)", source)) == set()


def test_quick_start_runs(binary, tmp_path):
    text = (ROOT / "docs/guides/quick-start.md").read_text().split("## Write and search")[1]
    interpreters = {"sh": ["bash", "-e"], "python": [sys.executable]}
    outputs = []
    with run_cluster(binary, tmp_path) as cluster:
        url = cluster.nodes[0].url
        search_path = f"{binary.parent}:{os.environ['PATH']}"
        environment = os.environ | {"PATH": search_path, "RAFTVEC_URL": url}
        for language, code in re.findall(r"```(\w+)\n(.*?)```", text, re.DOTALL):
            command = [*interpreters[language], "-c", code.replace(DOCUMENTED_URL, url)]
            outputs.append(subprocess.check_output(command, env=environment, cwd=tmp_path))
    assert all(b"Reset a password" in output for output in outputs[:2])
    assert len((tmp_path / "copy.jsonl").read_text().splitlines()) == 3
