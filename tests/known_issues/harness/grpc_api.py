"""The gRPC API of the repository's .proto files."""

import importlib
import subprocess
import sys
import tempfile
import types
from pathlib import Path

import grpc

from .cluster import get_address

PROTO_DIRECTORY = Path(__file__).parents[3] / "crates/raftvec-api/proto"


def load_grpc_api():
    """Compile the .proto files, and return one namespace with all messages and stubs."""
    files = sorted(PROTO_DIRECTORY.glob("raftvec/v1/*.proto"))
    api = types.SimpleNamespace()
    with tempfile.TemporaryDirectory() as output_directory:
        command = [sys.executable, "-m", "grpc_tools.protoc", f"-I{PROTO_DIRECTORY}", *files]
        command += [f"--python_out={output_directory}", f"--grpc_python_out={output_directory}"]
        subprocess.run(command, check=True)
        sys.path.insert(0, output_directory)
        for file in files:
            for suffix in "pb2", "pb2_grpc":
                module = importlib.import_module(f"raftvec.v1.{file.stem}_{suffix}")
                vars(api).update({k: v for k, v in vars(module).items() if not k.startswith("_")})
        sys.path.remove(output_directory)
    return api


def open_grpc_channel(node):
    return grpc.insecure_channel(get_address(node, "grpc"), [("grpc.enable_http_proxy", 0)])
