"""Runs the support search example with its real models."""

import os
import subprocess

import pytest

EXAMPLE_PYTHON = os.environ.get("RAFTVEC_EXAMPLE_PYTHON")


@pytest.mark.extended
@pytest.mark.skipif(
    not EXAMPLE_PYTHON,
    reason="RAFTVEC_EXAMPLE_PYTHON must name a Python that has the example's requirements",
)
def test_migration_keeps_answers_and_vectors_correct(cluster, pytestconfig):
    script = pytestconfig.rootpath / "examples/support_search/migrate.py"
    command = [EXAMPLE_PYTHON, script, "--url", cluster.nodes[0].url]
    output = subprocess.check_output(command, text=True)
    assert output.count("How long until I get my money back? -> Refunds") == 4
    assert "every vector matches its text" in output
    assert "After 0 " not in output
