"""Prints a machine's CPU, disk and network counters twice a second, as JSON Lines.

`summarize_machines.py` reads the output. All counters are totals, except that `threads` has the
milliseconds that each group of threads ran and waited for a core since the previous sample.
"""

import argparse
import contextlib
import itertools
import json
import re
import ssl
import sys
import time
import urllib.request
from collections import defaultdict
from pathlib import Path

SAMPLE_INTERVAL_S = 0.5
SAMPLES_PER_SCRAPE = 4
SECTOR_BYTES = 512
METRIC = re.compile(
    r"^raftvec_(replica_(?:serving|leader|items|unlinked_vectors|non_voting|graph_searches|scans"
    r"|transferred_bytes)|node_(?:ready|memory_used_bytes)|refusals_total"
    r"|request_duration_seconds_(?:sum|count))(\{.*\})? (\S+)$",
    re.MULTILINE,
)
KEPT_LABEL = re.compile(r'(?:kind|cause)="(\w+)"')


def read_cpu_ticks() -> list[int]:
    """Returns the ticks of user, nice, system, idle, iowait, irq, softirq and steal."""
    return [int(value) for value in Path("/proc/stat").read_text().split(maxsplit=9)[1:9]]


def read_disk_counters() -> list[int]:
    """Returns the bytes read, the bytes written and the busy milliseconds of all disks."""
    rows = [path.read_text().split() for path in Path("/sys/block").glob("[nsv]*/stat")]
    return [
        sum(int(row[index]) * scale for row in rows)
        for index, scale in ((2, SECTOR_BYTES), (6, SECTOR_BYTES), (9, 1))
    ]


def read_network_counters() -> dict[str, list[int]]:
    """Returns each interface's received bytes and packets, and its sent bytes and packets."""
    rows = (
        line.replace(":", " ").split()
        for line in Path("/proc/net/dev").read_text().splitlines()[2:]
    )
    return {row[0]: [int(row[index]) for index in (1, 2, 9, 10)] for row in rows if row[1] != "0"}


class ThreadMeter:
    """Follows the scheduler's counters of a process that may restart."""

    def __init__(self, pid_file: Path) -> None:
        """Takes the file that has the process's current id."""
        self.pid_file = pid_file
        self.previous: dict[Path, tuple[str, int, int]] = {}

    def measure_threads(self) -> dict[str, list[float]]:
        """Returns the run and wait time since the last call, by the first word of the name."""
        current: dict[Path, tuple[str, int, int]] = {}
        totals: dict[str, list[float]] = {}
        # The process, or one of its threads, may exit at any time.
        with contextlib.suppress(OSError):
            for task in Path(f"/proc/{self.pid_file.read_text().strip()}/task").iterdir():
                with contextlib.suppress(OSError):
                    name, ran_ns, waited_ns = self.previous.get(task, ("", 0, 0))
                    name = name or (task / "comm").read_text().strip().rstrip("0123456789-")
                    counters = [int(value) for value in (task / "schedstat").read_text().split()]
                    current[task] = (name, counters[0], counters[1])
                    total = totals.setdefault(name, [0, 0])
                    total[0] += (counters[0] - ran_ns) / 1e6
                    total[1] += (counters[1] - waited_ns) / 1e6
        self.previous = current
        return {
            name: [round(ms) for ms in total] for name, total in totals.items() if sum(total) >= 1
        }


def scrape_metrics(request: urllib.request.Request, context: ssl.SSLContext) -> dict[str, float]:
    """Returns the sums over the node's replicas, or nothing if the node does not answer."""
    totals: defaultdict[str, float] = defaultdict(float)
    with (
        contextlib.suppress(OSError),
        urllib.request.urlopen(request, context=context, timeout=1) as response,  # noqa: S310
    ):
        for name, labels, value in METRIC.findall(response.read().decode()):
            totals[".".join([name, *KEPT_LABEL.findall(labels)])] += float(value)
            totals["replica_count"] += name == "replica_serving"
    return {name: round(value, 3) for name, value in totals.items() if value}


def main() -> None:
    """Samples until the process is killed."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pid-file", type=Path, required=True)
    parser.add_argument("--metrics-url")
    parser.add_argument("--certificate-directory", type=Path, help="required by --metrics-url")
    arguments = parser.parse_args()
    meter = ThreadMeter(arguments.pid_file)
    if arguments.metrics_url:
        directory = arguments.certificate_directory
        headers = {"api-key": (directory / "api-key").read_text().strip()}
        request = urllib.request.Request(arguments.metrics_url, headers=headers)  # noqa: S310
        context = ssl.create_default_context(cafile=directory / "ca.pem")
    for index in itertools.count():
        sample: dict[str, object] = {
            "time_s": round(time.time(), 2),
            "cpu": read_cpu_ticks(),
            "disk": read_disk_counters(),
            "network": read_network_counters(),
            "threads": meter.measure_threads(),
        }
        if arguments.metrics_url and index % SAMPLES_PER_SCRAPE == 0:
            sample["metrics"] = scrape_metrics(request, context)
        sys.stdout.write(json.dumps(sample, separators=(",", ":")) + "\n")
        sys.stdout.flush()
        time.sleep(SAMPLE_INTERVAL_S - time.time() % SAMPLE_INTERVAL_S)


if __name__ == "__main__":
    main()
