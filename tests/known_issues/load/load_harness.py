"""Pinned loopback cluster with a `raftvec proxy` and an open-loop HTTP load generator.

The process must be allowed to run on 8 cores (`taskset -c`), which are otherwise idle.
Data is stored under TMPDIR.
"""

import collections
import functools
import http.client
import json
import multiprocessing
import os
import random
import resource
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
import numpy as np  # noqa: E402

CORES = sorted(os.sched_getaffinity(0))
COLLECTION = "passages"
COLLECTION_PATH = f"/collections/{COLLECTION}"
LOCAL_ROUTING = {"x-raftvec-routing": "local"}
TOKEN_QUERY, LINEARIZABLE_QUERY, WRITE = 0, 1, 2
MAX_CONNECTION_COUNT = 14000
MAX_LOAD_DURATION_S = 290
NOT_SENT_STATUS, TRANSPORT_ERROR_STATUS = 598, 599


class HarnessError(Exception):
    """The setup failed, so the run says nothing about the product."""


def wait_until(condition, timeout_s=60):
    """Return the seconds until condition() is true."""
    start_time = time.monotonic()
    while not condition():
        if time.monotonic() - start_time > timeout_s:
            raise HarnessError(f"condition is false after timeout_s={timeout_s}")
        time.sleep(0.05)
    return time.monotonic() - start_time


@functools.cache
def create_model(dimension):
    generator = np.random.default_rng(1234)
    return generator.normal(size=(200, 64)), generator.normal(size=(64, dimension)) / 8


def generate_vectors(row_count, dimension, seed):
    """Return float32 vectors from 200 clusters in a 64-dimensional subspace, plus noise."""
    (centers, projection), generator = create_model(dimension), np.random.default_rng(seed)
    latent = centers[generator.integers(200, size=row_count)] + 1.5 * generator.normal(
        size=(row_count, 64)
    )
    noise = generator.standard_normal((row_count, dimension), dtype=np.float32)
    return latent.astype(np.float32) @ projection.astype(np.float32) + 0.1 * noise


def generate_encoded_vectors(dimension):
    """Yield distinct vectors as comma-separated integers. The cosine metric ignores their scale."""
    numerals = np.array([b"%4d," % value for value in range(-999, 1000)])
    for seed in range(1000, 100_000):
        values = np.clip(np.rint(generate_vectors(200, dimension, seed) * 100), -999, 999).astype(
            int
        )
        for row in numerals[values + 999]:
            yield row.tobytes()[:-1]


def send_request(port, method, path, body=None, headers=None, timeout_s=30):
    """Return (status, response bytes)."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_s)
    try:
        connection.request(method, path, None if body is None else json.dumps(body), headers or {})
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException) as error:
        return TRANSPORT_ERROR_STATUS, repr(error).encode()
    finally:
        connection.close()


def get_result(port, method, path, body=None, headers=None):
    status, response = send_request(port, method, path, body, headers)
    if status != 200:
        raise HarnessError(f"{method} {path}: status {status}: {response[:300]}")
    return json.loads(response)["result"]


class Cluster:
    """node_cores[i] lists the indexes into CORES of node i."""

    def __init__(
        self, binary, first_port, node_cores, proxy_cores, dimension=128, options=(), root=None
    ):
        if len(CORES) < 8:
            raise HarnessError(f"expected 8 cores, got {len(CORES)}")
        _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
        self.binary, self.first_port, self.dimension = (
            os.path.abspath(binary),
            first_port,
            dimension,
        )
        self.node_cores, self.proxy_cores, self.options = node_cores, proxy_cores, list(options)
        self.root = Path(root or tempfile.mkdtemp(prefix="load-"))
        self.proxy_port, self.processes = first_port + 30, {}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for name in list(self.processes):
            self.kill_process(name)
        shutil.rmtree(self.root)

    def get_port(self, node):
        return self.first_port + 3 * node

    def start_process(self, name, arguments, core_indexes):
        cores = ",".join(str(CORES[index]) for index in core_indexes)
        with open(self.root / f"{name}.log", "ab") as log:
            command = ["taskset", "-c", cores, self.binary, *arguments]
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill_process(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def start_node(self, node, core_indexes=None):
        arguments = ["serve", f"--name=n{node}", f"--rack=r{node}", *self.options]
        arguments += [f"--data-dir={self.root}/n{node}", f"--runtime-dir={self.root}/run{node}"]
        for offset, name in enumerate(("http", "grpc", "peer")):
            arguments.append(f"--{name}-addr=127.0.0.1:{self.get_port(node) + offset}")
        arguments += ["--join", ",".join(f"127.0.0.1:{self.get_port(n) + 2}" for n in range(3))]
        self.start_process(f"n{node}", arguments, core_indexes or self.node_cores[node])

    def start_proxy(self):
        seeds = ",".join(f"127.0.0.1:{self.get_port(node) + 1}" for node in range(3))
        arguments = ["proxy", f"--seeds={seeds}", f"--http-addr=127.0.0.1:{self.proxy_port}"]
        self.start_process("proxy", arguments, self.proxy_cores)
        wait_until(lambda: send_request(self.proxy_port, "GET", "/readyz")[0] == 200)

    def signal_node(self, node, signal_number):
        self.processes[f"n{node}"].send_signal(signal_number)

    def evict_node_files(self, node):
        """Remove the markers and the cached pages of a stopped node, as a reboot does."""
        shutil.rmtree(self.root / f"run{node}", ignore_errors=True)
        for path in (self.root / f"n{node}").rglob("*"):
            if path.is_file():
                descriptor = os.open(path, os.O_RDONLY)
                os.fsync(descriptor)
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
                os.close(descriptor)

    def run_command(self, *arguments, node=0):
        command = [
            self.binary,
            *map(str, arguments),
            f"--url=http://127.0.0.1:{self.get_port(node)}",
        ]
        result = subprocess.run(command, capture_output=True, text=True, timeout=280)
        if result.returncode:
            raise HarnessError(f"{arguments}: {result.stderr[-500:]}")
        return result.stdout

    def is_ready(self, node):
        return send_request(self.get_port(node), "GET", "/readyz", timeout_s=2)[0] == 200

    def describe_replica(self, node):
        return get_result(self.get_port(node), "GET", COLLECTION_PATH, None, LOCAL_ROUTING)

    def wait_until_indexed(self, nodes=(0, 1, 2)):
        return wait_until(
            lambda: all(self.describe_replica(n)["status"] == "green" for n in nodes), 240
        )

    def create_shard(self, row_count, **collection_options):
        """Import one shard with the ids 0 to row_count - 1, then start its three nodes and the proxy."""
        for node in range(3):
            self.start_node(node, [2 * node, 2 * node + 1])
        wait_until(
            lambda: all(send_request(self.get_port(n), "GET", "/livez")[0] == 200 for n in range(3))
        )
        self.run_command("cluster", "init")
        wait_until(lambda: all(self.is_ready(node) for node in range(3)))
        body = {"vectors": {"size": self.dimension, "distance": "Cosine"}, "replication_factor": 3}
        get_result(
            self.get_port(0),
            "PUT",
            COLLECTION_PATH,
            body | {"shard_number": 1} | collection_options,
        )
        np.save(self.root / "vectors.npy", generate_vectors(row_count, self.dimension, 0))
        (self.root / "rows.jsonl").write_text(
            "".join(f'{{"id":{row}}}\n' for row in range(row_count))
        )
        self.run_command(
            "import", COLLECTION, self.root / "vectors.npy", "--metadata", self.root / "rows.jsonl"
        )
        (self.root / "vectors.npy").unlink()
        self.wait_until_indexed()
        time.sleep(2)
        for node in range(3):
            self.signal_node(node, signal.SIGTERM)
        for node in range(3):
            self.processes.pop(f"n{node}").wait(60)
        for node in range(3):
            self.start_node(node)
        wait_until(lambda: all(self.is_ready(node) for node in range(3)))
        self.start_proxy()
        self.wait_until_indexed()
        os.sched_setaffinity(0, {CORES[7]})

    def get_unlinked_counts(self):
        name = f'raftvec_replica_unlinked_vectors{{collection="{COLLECTION}",shard="0"}}'
        return [int(self.get_metrics(node).get(name, -1)) for node in range(3)]

    def get_metrics(self, node):
        _, response = send_request(self.get_port(node), "GET", "/metrics", timeout_s=3)
        lines = [
            line.rpartition(" ")
            for line in response.decode().splitlines()
            if line.startswith("raftvec")
        ]
        return {name: float(value) for name, _, value in lines}

    def find_leader(self):
        for node in range(len(self.node_cores)):
            if f"n{node}" in self.processes:
                for name, value in self.get_metrics(node).items():
                    if name.startswith("raftvec_replica_leader") and COLLECTION in name and value:
                        return node
        raise HarnessError("the shard has no leader")


def run_generator(port, core, settings, rates, is_stopped, result_sender):
    """Send requests at Poisson times. Latency counts from the scheduled time."""
    os.sched_setaffinity(0, {core})
    encode_vector = lambda vector: json.dumps(
        np.round(vector.astype(float), 3).tolist(), separators=(",", ":")
    )
    vectors = [encode_vector(v) for v in generate_vectors(4000, settings["dimension"], 1)]
    write_vectors = generate_encoded_vectors(settings["dimension"])
    query_bodies = [f'{{"query":{vector},"limit":{settings["k"]}}}'.encode() for vector in vectors]
    query_head = f"POST {COLLECTION_PATH}/points/query HTTP/1.1\r\nhost: 127.0.0.1\r\n".encode()
    write_head = f"PUT {COLLECTION_PATH}/points?wait=true HTTP/1.1\r\nhost: 127.0.0.1\r\n".encode()
    poller, sockets, idle, pending = select.epoll(), {}, [], {}
    records, errors, write_statuses, token_header = [], collections.Counter(), [], b""
    rates[3] = 1

    def open_connection():
        connection = socket.create_connection(("127.0.0.1", port))
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sockets[connection.fileno()] = connection
        poller.register(connection, select.EPOLLIN)
        return connection.fileno()

    def send_message(scheduled_time, kind, head, body, ids=None):
        if not idle and len(sockets) >= MAX_CONNECTION_COUNT:
            records.append((scheduled_time, 0, kind, NOT_SENT_STATUS))
            errors["not sent: the generator has no free connection"] += 1
            return
        descriptor = idle.pop() if idle else open_connection()
        pending[descriptor] = [scheduled_time, kind, b"", ids]
        sockets[descriptor].sendall(b"%scontent-length: %d\r\n\r\n%s" % (head, len(body), body))

    def receive_response(descriptor):
        nonlocal token_header
        try:
            data = sockets[descriptor].recv(262144)
        except OSError:
            data = b""
        request = pending.get(descriptor)
        if not data:
            sockets.pop(descriptor).close()
            if request is None:
                return idle.remove(descriptor)
            status = TRANSPORT_ERROR_STATUS
        else:
            data = request[2] = request[2] + data
            head_end, length_start = data.find(b"\r\n\r\n"), data.find(b"content-length: ") + 16
            if head_end < 0 or len(data) < head_end + 4 + int(
                data[length_start : data.find(b"\r", length_start)]
            ):
                return
            status = int(data[9:12])
            idle.append(descriptor)
            if status != 200:
                message = data[head_end + 4 :][:230].translate(None, b"0123456789").decode()
                errors[f"kind={request[1]} status={status} {message}"] += 1
            elif request[1] == WRITE or not token_header:
                token_start = data.find(b"x-raftvec-session: ", 0, head_end)
                if token_start >= 0:
                    token_header = data[token_start : data.find(b"\r\n", token_start) + 2]
        del pending[descriptor]
        records.append((request[0], time.monotonic() - request[0], request[1], status))
        if request[3]:
            write_statuses.append((request[3], status))

    idle.extend(open_connection() for _ in range(300))
    next_query_time = next_write_time = time.monotonic()
    deadline, next_id, next_flush_time = (
        next_query_time + MAX_LOAD_DURATION_S,
        settings["first_new_id"],
        0,
    )
    while (now := time.monotonic()) < deadline and (pending or not is_stopped.value):
        query_rate, write_rate, batch_size = (0, 0, 1) if is_stopped.value else rates[:3]
        next_query_time = next_query_time if query_rate else now + 0.001
        next_write_time = next_write_time if write_rate else now + 0.001
        for _ in range(100):
            if next_query_time > now:
                break
            has_token = token_header and random.random() < settings["token_fraction"]
            kind, head = (
                (TOKEN_QUERY, query_head + token_header)
                if has_token
                else (LINEARIZABLE_QUERY, query_head)
            )
            send_message(next_query_time, kind, head, random.choice(query_bodies))
            next_query_time += random.expovariate(query_rate)
        for _ in range(5):
            if next_write_time > now:
                break
            ids = range(next_id, next_id + int(batch_size))
            next_id = ids.stop
            if settings["replaced_row_count"]:
                ids = random.sample(range(settings["replaced_row_count"]), len(ids))
            points = b",".join(b'{"id":%d,"vector":[%s]}' % (id, next(write_vectors)) for id in ids)
            send_message(next_write_time, WRITE, write_head, b'{"points":[%s]}' % points, ids)
            next_write_time += batch_size / write_rate
        for descriptor, _ in poller.poll(
            0 if min(next_query_time, next_write_time) < now + 0.001 else 0.001
        ):
            receive_response(descriptor)
        if now > next_flush_time:
            result_sender.put((records, errors, write_statuses))
            records, errors, write_statuses, next_flush_time = (
                [],
                collections.Counter(),
                [],
                now + 0.1,
            )
    result_sender.put((records, errors, write_statuses))
    result_sender.put(None)


class Load:
    """An open-loop load, and samples of the CPU time of each process by thread name."""

    def __init__(
        self,
        cluster,
        core_index,
        k=20,
        token_fraction=0.8,
        port=None,
        replaced_row_count=0,
        first_new_id=10**7,
    ):
        settings = {"dimension": cluster.dimension, "k": k, "token_fraction": token_fraction}
        settings |= {"replaced_row_count": replaced_row_count, "first_new_id": first_new_id}
        self.cluster, self.queue = cluster, multiprocessing.Queue()
        self.rates, self.is_stopped = (
            multiprocessing.RawArray("d", [0, 0, 20, 0]),
            multiprocessing.RawValue("b"),
        )
        arguments = (
            port or cluster.proxy_port,
            CORES[core_index],
            settings,
            self.rates,
            self.is_stopped,
            self.queue,
        )
        self.process = multiprocessing.Process(target=run_generator, args=arguments, daemon=True)
        self.records, self.errors, self.write_statuses, self.cpu_samples = (
            [],
            collections.Counter(),
            [],
            [],
        )
        self.threads = [
            threading.Thread(target=f, daemon=True) for f in (self.collect_records, self.sample_cpu)
        ]

    def __enter__(self):
        self.process.start()
        wait_until(lambda: self.rates[3])
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.is_stopped.value = 1
        self.threads[0].join(15)
        self.process.kill()
        self.process.join()

    def set_rates(self, query_rate, write_rate, batch_size=20):
        self.rates[:3] = [query_rate, write_rate, batch_size]

    def collect_records(self):
        while (batch := self.queue.get()) is not None:
            self.records += batch[0]
            self.errors += batch[1]
            self.write_statuses += batch[2]

    def sample_cpu(self):
        previous_times, totals = {}, collections.Counter()
        while not self.is_stopped.value:
            for name, process in list(self.cluster.processes.items()):
                try:
                    tasks = list(Path(f"/proc/{process.pid}/task").iterdir())
                except OSError:
                    continue
                for task in tasks:
                    try:
                        thread_name = (task / "comm").read_text().strip().rstrip("-0123456789")
                        cpu_s = int((task / "schedstat").read_text().split()[0]) / 1e9
                    except (OSError, IndexError):
                        continue
                    totals[name, thread_name] += max(0, cpu_s - previous_times.get(task, 0))
                    previous_times[task] = cpu_s
            self.cpu_samples.append((time.monotonic(), totals.copy()))
            time.sleep(0.1)

    def get_cpu_cores(self, start_time, end_time):
        """Return {(process, thread name): mean cores}."""
        first, last = (
            min(self.cpu_samples, key=lambda s: abs(s[0] - t)) for t in (start_time, end_time)
        )
        return {
            key: value / max(last[0] - first[0], 1e-3)
            for key, value in (last[1] - first[1]).items()
        }

    def summarize(self, start_time, end_time):
        """Return the figures of the finished requests that were scheduled in the interval."""
        rows = np.array([r for r in self.records if start_time <= r[0] < end_time]).reshape(-1, 4)
        is_ok, is_write = rows[:, 3] == 200, rows[:, 2] == WRITE
        get_percentile = lambda mask, p: (
            float(np.percentile(rows[mask, 1], p) * 1e3) if mask.any() else 0.0
        )
        return {
            "answered_per_s": float((is_ok & ~is_write).sum() / (end_time - start_time)),
            "query_count": int((~is_write).sum()),
            "failed_query_count": int((~is_ok & ~is_write).sum()),
            "write_count": int(is_write.sum()),
            "failed_write_count": int((~is_ok & is_write).sum()),
            "p50_ms": get_percentile(is_ok & ~is_write, 50),
            "token_p99_ms": get_percentile(is_ok & (rows[:, 2] == TOKEN_QUERY), 99),
            "linearizable_p99_ms": get_percentile(is_ok & (rows[:, 2] == LINEARIZABLE_QUERY), 99),
            "write_p99_ms": get_percentile(is_ok & is_write, 99),
        }

    def format_interval(self, start_time, end_time):
        figures, cores = (
            self.summarize(start_time, end_time),
            self.get_cpu_cores(start_time, end_time),
        )
        text = (
            "ok/s={answered_per_s:5.0f} failed={failed_query_count:5} p50={p50_ms:4.0f} p99 token={token_p99_ms:4.0f} "
            "linearizable={linearizable_p99_ms:4.0f} | writes failed={failed_write_count} p99={write_p99_ms:4.0f}"
        ).format(**figures)
        for name in sorted({name for name, _ in cores}):
            shares = [
                f"{key[1][:7]}:{value * 100:.0f}"
                for key, value in sorted(cores.items())
                if key[0] == name and value > 0.02
            ]
            text += f" | {name} " + " ".join(shares)
        return text

    def print_timeline(self, start_time, end_time, step_s=1.0, origin_time=None):
        for time_s in np.arange(start_time, end_time - step_s / 2, step_s):
            print(
                f"{time_s - (origin_time or start_time):5.1f} {self.format_interval(time_s, time_s + step_s)}",
                flush=True,
            )

    def run_phase(self, query_rate, write_rate, duration_s, batch_size=20):
        """Return the start and end time of a phase with these rates, which then stay in force."""
        self.set_rates(query_rate, write_rate, batch_size)
        start_time = time.monotonic()
        time.sleep(duration_s)
        return start_time, time.monotonic()

    def measure_capacity(self, write_rate=200, max_query_rate=14000):
        """Return the answered queries per second at saturation."""
        self.run_phase(1000, write_rate, 3)
        query_rate = 4000
        while True:
            start_time, end_time = self.run_phase(query_rate, write_rate, 1.5)
            self.run_phase(0, write_rate, 0.7)
            figures = self.summarize(start_time + 0.6, end_time)
            if figures["failed_query_count"] or query_rate >= max_query_rate:
                self.run_phase(1000, write_rate, 1)
                self.errors.clear()
                print(f"capacity: {figures['answered_per_s']:.0f} queries/s (offered {query_rate})")
                return figures["answered_per_s"]
            query_rate += 2500

    def check_baseline(self, query_rate, write_rate, duration_s):
        """Raise HarnessError unless the cluster sustains the rates without a failure."""
        interval = self.run_phase(query_rate, write_rate, duration_s)
        time.sleep(0.5)
        figures = self.summarize(*interval)
        print(
            f"baseline at {query_rate:.0f} queries/s, {write_rate:.0f} writes/s:",
            self.format_interval(*interval),
        )
        if figures["failed_query_count"] or figures["failed_write_count"]:
            raise HarnessError(f"the baseline is not sustained: {figures}")

    def print_errors(self):
        for message, count in self.errors.most_common(4):
            print(f"  {count} x {message}")
        if any(record[3] == NOT_SENT_STATUS for record in self.records):
            raise HarnessError("the load generator had no free connection")


def run_main(main):
    """Exit with the result of main(binary, first_port), or with 2 if it raises."""
    try:
        exit_code = main(sys.argv[1], int(sys.argv[2]))
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
