"""Runs nodes as deploy/Dockerfile and deploy/kubernetes.yaml configure them, without a runtime.

Each pod has a mount namespace with a shared /etc/hosts in place of the cluster's DNS, and a
loopback address in place of a network namespace.
"""

import contextlib
import json
import re
import shutil
import ssl
import subprocess
import tempfile
from pathlib import Path

import httpx
import pytest
import yaml
from local_cluster import TIMEOUT_S, TMPFS_DIRECTORY, reserve_loopback_ip, wait_until

DEPLOY_DIRECTORY = Path(__file__).parent.parent / "deploy"
*_, DISRUPTION_BUDGET, STATEFUL_SET = yaml.safe_load_all(
    (DEPLOY_DIRECTORY / "kubernetes.yaml").read_text()
)
[CONTAINER] = STATEFUL_SET["spec"]["template"]["spec"]["containers"]
IMAGE_ENVIRONMENT = dict(
    re.findall(r"(RAFTVEC_\w+)=(\S+)", (DEPLOY_DIRECTORY / "Dockerfile").read_text())
)
NAMESPACE = "search"
SERVICE_HOST = f"raftvec-api.{NAMESPACE}.svc"
UNSHARE_COMMAND = ["unshare", "--map-root-user", "--mount"]
# The arguments are the hosts file and the command. 64 KiB is a common limit on locked memory.
START_SCRIPT = 'mount --bind "$0" /etc/hosts && ulimit -l 64 && exec "$@"'
COLLECTION_PATH = "/collections/passages"


def build_environment(pod_name):
    fields = {"metadata.name": pod_name, "metadata.namespace": NAMESPACE}
    environment = dict(IMAGE_ENVIRONMENT)
    for variable in CONTAINER["env"]:
        value = variable.get("value") or fields[variable["valueFrom"]["fieldRef"]["fieldPath"]]
        environment[variable["name"]] = re.sub(r"\$\((\w+)\)", lambda m: environment[m[1]], value)
    return environment


class Pod:
    def __init__(self, name, pods):
        self.name, self.pods, self.process = name, pods, None
        self.volumes = {
            "data": pods.directory / name,
            "runtime": pods.runtime_directory / name,
            "credentials": pods.directory / SERVICE_HOST,
        }

    def build_command(self, *arguments):
        environment = build_environment(self.name)
        replacements = {"0.0.0.0": self.ip}  # noqa: S104 - it is replaced, not bound
        for mount in CONTAINER["volumeMounts"]:
            replacements[mount["mountPath"]] = str(self.volumes[mount["name"]])
        variables = [f"{name}={value}" for name, value in environment.items()]
        for old, new in replacements.items():
            variables = [variable.replace(f"={old}", f"={new}") for variable in variables]
        script = ["sh", "-c", START_SCRIPT, self.pods.hosts_path]
        return [*UNSHARE_COMMAND, *script, "env", *variables, self.pods.binary, *arguments]

    def create(self):
        """Starts the container at a new address, with an empty runtime directory."""
        self.ip = self.pods.stack.enter_context(reserve_loopback_ip()).getsockname()[0]
        shutil.rmtree(self.volumes["runtime"], ignore_errors=True)
        self.pods.publish_address(self)
        with (self.pods.directory / f"{self.name}.log").open("a") as log:
            self.process = subprocess.Popen(self.build_command("serve"), stderr=log)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def send_request(self, method, path, body=None):
        """Addresses the pod as a client of the Service does."""
        return self.pods.client.request(
            method,
            f"https://{self.ip}:6333{path}",
            params=httpx.URL(path).params,
            json=body,
            extensions={"sni_hostname": SERVICE_HOST},
        )

    def is_ready(self):
        return self.send_request("GET", CONTAINER["readinessProbe"]["httpGet"]["path"]).is_success

    def wait_until_ready(self):
        wait_until(self.is_ready)


class PodSet:
    def __init__(self, binary, directory, stack):
        self.binary, self.directory, self.stack = binary, directory, stack
        self.runtime_directory = Path(
            stack.enter_context(tempfile.TemporaryDirectory(dir=TMPFS_DIRECTORY))
        )
        self.hosts_path, self.addresses = directory / "hosts", {}
        self.hosts_path.touch()
        alias = f"--alias=*.raftvec.{NAMESPACE}.svc"
        subprocess.run(
            [binary, "certs", f"--output-dir={directory}", SERVICE_HOST, alias], check=True
        )
        shutil.copy(directory / "api-key", directory / SERVICE_HOST)
        self.client = httpx.Client(
            verify=ssl.create_default_context(cafile=directory / "ca.pem"),
            headers={"api-key": (directory / "api-key").read_text().strip()},
            params={"timeout": TIMEOUT_S},
            timeout=TIMEOUT_S,
            trust_env=False,
        )
        stack.enter_context(self.client)

    def publish_address(self, pod):
        self.addresses[f"{pod.name}.raftvec.{NAMESPACE}.svc"] = pod.ip
        # The file is never truncated, because a node may read it at any time.
        with self.hosts_path.open("r+") as file:
            file.write("".join(f"{ip:15} {host}\n" for host, ip in self.addresses.items()))


@pytest.fixture
def pods(binary, tmp_path):
    if subprocess.run([*UNSHARE_COMMAND, "true"], check=False).returncode != 0:
        pytest.skip("mount namespaces are not permitted")
    with contextlib.ExitStack() as stack:
        pod_set = PodSet(binary, tmp_path, stack)
        pods = [Pod(f"raftvec-{i}", pod_set) for i in range(STATEFUL_SET["spec"]["replicas"])]
        # Every name has an address before any process starts, so no lookup reaches a DNS server.
        for pod in pods:
            pod.ip = stack.enter_context(reserve_loopback_ip()).getsockname()[0]
            pod_set.publish_address(pod)
        for pod in pods:
            pod.create()
            stack.callback(pod.kill)
        wait_until(lambda: pods[0].send_request("GET", "/livez").is_success)
        subprocess.run(pods[0].build_command("cluster", "init"), check=True)
        for pod in pods:
            pod.wait_until_ready()
        yield pods


def test_only_evictions_within_the_disruption_budget_update_pods():
    spec = STATEFUL_SET["spec"]
    # `kubectl apply` removes the default parameters of RollingUpdate only for an explicit null.
    assert spec["updateStrategy"] == {"type": "OnDelete", "rollingUpdate": None}
    assert DISRUPTION_BUDGET["spec"] == {"maxUnavailable": 1, "selector": spec["selector"]}


def test_pods_keep_every_write_through_replacements(pods):
    configuration = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 3}
    pods[0].send_request("PUT", COLLECTION_PATH, configuration).raise_for_status()
    expected_ids = []

    def write_and_check():
        for pod in pods:
            pod.wait_until_ready()
        ids = range(len(expected_ids), len(expected_ids) + 20)
        body = {"points": [{"id": n, "vector": [n, 1]} for n in ids]}
        pods[0].send_request("PUT", f"{COLLECTION_PATH}/points", body).raise_for_status()
        expected_ids.extend(ids)
        for pod in pods:
            page = pod.send_request("POST", f"{COLLECTION_PATH}/points/scroll", {"limit": 1000})
            assert [point["id"] for point in page.json()["result"]["points"]] == expected_ids

    write_and_check()
    pods[2].process.terminate()
    assert pods[2].process.wait() == 0
    pods[2].create()
    write_and_check()

    pods[1].kill()
    shutil.rmtree(pods[1].volumes["data"])
    pods[1].create()
    write_and_check()

    for pod in pods:
        pod.kill()
    for pod in pods:
        pod.create()
    write_and_check()
    status = json.loads(
        subprocess.check_output(pods[1].build_command("cluster", "status", "--json"))
    )
    assert [node["reachable"] for node in status["nodes"]] == [True] * 3


def test_readiness_probe_waits_for_stalled_replicas_only_after_a_restart(pods):
    configuration = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 3}
    response = pods[0].send_request(
        "PUT", COLLECTION_PATH, configuration | {"replication_factor": 2}
    )
    response.raise_for_status()
    pods[2].kill()
    pattern = re.compile(r"^raftvec_replica_stalled\S* 1", re.MULTILINE)
    pod, *_ = wait_until(
        lambda: [
            pod for pod in pods[:2] if pattern.search(pod.send_request("GET", "/metrics").text)
        ]
    )
    assert pod.is_ready()

    pod.kill()
    pod.create()
    wait_until(lambda: pod.send_request("GET", "/readyz").is_success)
    assert not pod.is_ready()
