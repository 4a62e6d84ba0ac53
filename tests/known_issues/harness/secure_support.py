"""A cluster with TLS and API keys."""

import http.client
import json
import os
import ssl
import subprocess

from harness.cluster import TRANSPORT_ERROR_STATUS, Cluster, get_address, get_port
from harness.script import BINARY


def get_key(name):
    return name.ljust(40, "x")


class SecureCluster(Cluster):
    """HTTP requests use the key "admin", and commands the key `command_key_name`."""

    def __init__(self, **arguments):
        super().__init__(**arguments)
        self.certs = self.root / "certs"
        subprocess.run(
            [BINARY, "certs", "--output-dir", self.certs, "127.0.0.1"],
            check=True,
            capture_output=True,
        )
        self.permissions, self.command_key_name = {}, "admin"
        self.set_keys(admin={"role": "admin"})
        self.options += [f"--tls-dir={self.certs}/127.0.0.1", f"--api-key-file={self.root}/keys"]
        self.context = ssl.create_default_context(cafile=self.certs / "ca.pem")

    def set_keys(self, **permissions):
        """Add or change keys. None revokes one."""
        self.permissions |= permissions
        for name in permissions:
            (self.root / f"{name}.key").write_text(get_key(name))
        lines = [
            f"{get_key(name)} {json.dumps(value)}\n"
            for name, value in self.permissions.items()
            if value
        ]
        (self.root / "keys.new").write_text("".join(lines))
        os.rename(self.root / "keys.new", self.root / "keys")

    def start_command(self, node, *arguments):
        command = [
            BINARY,
            *map(str, arguments),
            f"--url=https://{get_address(node)}",
            f"--tls-dir={self.certs}",
        ]
        command += [f"--api-key-file={self.root}/{self.command_key_name}.key"]
        return subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )

    def send(self, node, method, path, body=None, headers=None, timeout_s=60):
        connection = http.client.HTTPSConnection(
            "127.0.0.1", get_port(node), timeout=timeout_s, context=self.context
        )
        try:
            encoded_body = None if body is None else json.dumps(body)
            connection.request(
                method, path, encoded_body, {"api-key": get_key("admin")} | (headers or {})
            )
            response = connection.getresponse()
            text = response.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as error:
            return TRANSPORT_ERROR_STATUS, repr(error)
        finally:
            connection.close()
        try:
            return response.status, json.loads(text)
        except ValueError:
            return response.status, text
