"""Runs the support search example with its real models."""

import os
import re
import subprocess

import pytest

EXAMPLE_PYTHON = os.environ.get("RAFTVEC_EXAMPLE_PYTHON")

pytestmark = [
    pytest.mark.extended,
    pytest.mark.skipif(
        not EXAMPLE_PYTHON,
        reason="RAFTVEC_EXAMPLE_PYTHON must name a Python that has the example's requirements",
    ),
]


@pytest.fixture
def run_script(cluster, pytestconfig):
    """A function that runs a script of the example and returns its output."""
    directory = pytestconfig.rootpath / "examples/support_search"
    return lambda name: subprocess.check_output(
        [EXAMPLE_PYTHON, directory / name, "--url", cluster.nodes[0].url], text=True
    )


def parse_top_10_percentages(output, query_type):
    [line] = re.findall(rf"^{query_type} \(\d+\), top 10: (.*)", output, flags=re.MULTILINE)
    return {method: int(percentage) for method, percentage in re.findall(r"(\w+)=(\d+)%", line)}


def test_migration_keeps_answers_and_vectors_correct(run_script):
    output = run_script("migrate.py")
    assert output.count("How long until I get my money back? -> Refunds") == 4
    assert "every vector matches its text" in output
    assert "After 0 " not in output


def test_fusion_finds_error_codes_and_answers_as_brute_force_does(run_script):
    output = run_script("hybrid.py")
    codes = parse_top_10_percentages(output, "Error codes")
    assert codes["dense"] < codes["bm25"] == codes["fusion"] == codes["brute_force"] == 100
    questions = parse_top_10_percentages(output, "Questions")
    assert questions["bm25"] < 90 < questions["fusion"] == questions["brute_force"]
    [(identical_count, query_count)] = re.findall(r"brute force for (\d+) of (\d+)", output)
    # The server's float32 sums can reorder two dense scores that differ by less than 1e-7.
    assert int(identical_count) >= 0.99 * int(query_count)
