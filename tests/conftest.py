"""Fixtures that build raftvec and run it."""

import json
import os
import subprocess
import uuid
from pathlib import Path

import pytest
from local_cluster import run_cluster

# This selection of targets has the features of `cargo test --workspace`, so it reuses that build.
BUILD_COMMAND = ["cargo", "test", "--workspace", "--locked", "--no-run", "--test=http"]


@pytest.fixture(scope="session")
def binary(pytestconfig):
    """`$RAFTVEC_BINARY`, or else the binary of a debug build."""
    if path := os.environ.get("RAFTVEC_BINARY"):
        return Path(path).absolute()
    command = [*BUILD_COMMAND, "--message-format=json-render-diagnostics"]
    output = subprocess.check_output(command, cwd=pytestconfig.rootpath)
    paths = (Path(json.loads(line).get("executable") or "") for line in output.splitlines())
    return next(path for path in paths if path.name == "raftvec")


@pytest.fixture(scope="session")
def cluster(binary, tmp_path_factory):
    """Three nodes that all tests share."""
    with run_cluster(binary, tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture
def collection():
    """A collection name that no other test uses."""
    return f"test-{uuid.uuid4().hex}"
