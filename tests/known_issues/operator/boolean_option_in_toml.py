"""`payloads-on-disk = true` in the configuration file stops the node at its start.

The control sets the variable RAFTVEC_PAYLOADS_ON_DISK=true in its place.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from operator_cluster import BINARY, FIRST_PORT, IS_CONTROL, finish_command, run_check


def find_problems():
    with tempfile.TemporaryDirectory() as directory:
        lines = [
            'name = "n0"',
            f'data-dir = "{directory}/data"',
            f'runtime-dir = "{directory}/run"',
        ]
        lines += [
            f'{name}-addr = "127.0.0.1:{FIRST_PORT + index}"'
            for index, name in enumerate(("http", "grpc", "peer"))
        ]
        environment = dict(os.environ)
        if IS_CONTROL:
            environment["RAFTVEC_PAYLOADS_ON_DISK"] = "true"
        else:
            lines.append("payloads-on-disk = true")
        path = Path(directory) / "raftvec.toml"
        path.write_text("\n".join(lines))
        command = [BINARY, "serve", "--config", path]
        node = subprocess.Popen(
            command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        status, output = finish_command(node, timeout_s=3)
        return [] if status is None else [f"the node exited with status {status}: {output}"]


run_check(find_problems)
