"""Fixtures that build raftvec and run it."""

import json
import os
import shutil
import subprocess
import uuid
from pathlib import Path

import pytest
from local_cluster import TIMEOUT_S, run_cluster
from qdrant_client import QdrantClient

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
def package_directory(binary, pytestconfig, tmp_path_factory):
    """The unpacked archive of `scripts/package`."""
    target = tmp_path_factory.mktemp("package")
    environment = os.environ | {"RAFTVEC_BINARY": str(binary), "CARGO_TARGET_DIR": str(target)}
    script = pytestconfig.rootpath / "scripts/package"
    archive = subprocess.check_output([script], env=environment, text=True)
    shutil.unpack_archive(archive.strip(), target / "installed")
    [directory] = (target / "installed").iterdir()
    return directory


@pytest.fixture(scope="session")
def cluster(binary, tmp_path_factory):
    """Three nodes that all tests share. A tenant of 30,000 vectors gets a graph."""
    directory = tmp_path_factory.mktemp("cluster")
    with run_cluster(binary, directory, arguments=["--graph-threshold=30000"]) as cluster:
        yield cluster


@pytest.fixture
def collection():
    """A collection name that no other test uses."""
    return f"test-{uuid.uuid4().hex}"


@pytest.fixture
def http(cluster):
    """An HTTP client for the shared cluster."""
    cluster.nodes[0].wait_until_ready()
    with cluster.nodes[0].connect() as client:
        yield client


@pytest.fixture
def qdrant(cluster, collection):
    """Qdrant's client for the shared cluster. Afterwards, it deletes the test's collection."""
    client = QdrantClient(cluster.nodes[1].url, timeout=TIMEOUT_S)
    yield client
    client.delete_collection(collection)
    client.close()
