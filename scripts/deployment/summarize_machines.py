"""Prints where the time of a deployment's machines went, from the files of `machine.sh`.

Each argument is the output directory of one machine. With `--window`, the table covers that
period. Otherwise there is one for each restart, from a node's start until its replicas serve again.
"""

import argparse
import json
import re
import sys
from collections import defaultdict
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

Figures = dict[str, float]

CPU_STATES = {
    "computing": (0, 1),
    "in the kernel": (2, 5, 6),
    "taken by the host": (7,),
    "idle, waiting for the disk": (4,),
    "idle": (3,),
}
SERVING_LINE = re.compile(
    r"^(\S+) .*group_id=([1-9]\d*)\}.* replica is serving .*phases=\{(.*?)\}", re.MULTILINE
)
OPENING_LINE = re.compile(r"^(\S+) .* opening a replica group_id=(\d+)", re.MULTILINE)
PHASE = re.compile(r"(\w+): ([\d.]+)(\w*s)")
SECONDS_PER_UNIT = {"s": 1.0, "ms": 1e-3, "µs": 1e-6, "ns": 1e-9}
# A node opens the replicas that it had within this time of its start.
OPENING_TIMEOUT_S = 10


@dataclass
class Machine:
    """The records of one machine."""

    name: str
    samples: list[dict[str, Any]]
    start_times: list[float]
    log: str


def read_machine(directory: Path) -> Machine:
    """Ignores a last sample that is incomplete."""
    lines = (directory / "samples.jsonl").read_text().split("\n")[:-1]
    events = [line.split() for line in (directory / "events.txt").read_text().splitlines()]
    start_times = [float(time_s) for time_s, event in events if event == "started"]
    log = "".join(path.read_text() for path in directory.glob("node.log"))
    return Machine(directory.name, [json.loads(line) for line in lines], start_times, log)


def measure_window(machine: Machine, start_s: float, end_s: float) -> Figures:
    """Returns the machine's shares and rates between two Unix times."""
    samples = [
        sample for sample in machine.samples if start_s - 0.5 < sample["time_s"] < end_s + 0.5
    ]
    first, last = samples[0], samples[-1]
    duration_s = last["time_s"] - first["time_s"]
    ticks = [after - before for before, after in zip(first["cpu"], last["cpu"], strict=True)]
    figures = {
        f"CPU %: {state}": 100 * sum(ticks[index] for index in indexes) / sum(ticks)
        for state, indexes in CPU_STATES.items()
    }
    figures["CPU %: not idle"] = 100 - 100 * (ticks[3] + ticks[4]) / sum(ticks)
    for index, (name, scale) in enumerate(
        (("read MB/s", 1e6), ("written MB/s", 1e6), ("busy %", 10))
    ):
        figures[f"Disk {name}"] = (last["disk"][index] - first["disk"][index]) / scale / duration_s
    for index, name in ((0, "received"), (2, "sent")):
        byte_counts = [
            counters[index] - first["network"].get(interface, counters)[index]
            for interface, counters in last["network"].items()
        ]
        figures[f"Busiest interface MB/s: {name}"] = max(byte_counts) / 1e6 / duration_s
    for sample in samples[1:]:
        for thread, times_ms in sample["threads"].items():
            for state, time_ms in zip(("running", "waiting for a core"), times_ms, strict=True):
                name = f"Threads {state}: {thread}"
                figures[name] = figures.get(name, 0) + time_ms / 1000 / duration_s
    return figures


def measure_restart(machine: Machine, start_s: float) -> Figures:
    """Returns the durations of a restart, and the machine's shares until it serves."""
    opened_groups = {
        group
        for time, group in OPENING_LINE.findall(machine.log)
        if 0 <= datetime.fromisoformat(time).timestamp() - start_s < OPENING_TIMEOUT_S
    }
    pending_groups: set[str] = set()
    served_s, phases = start_s, ""
    for time, group, group_phases in SERVING_LINE.findall(machine.log):
        time_s = datetime.fromisoformat(time).timestamp()
        # A copy that had yet to serve is not part of the recovery.
        if time_s < start_s and group in opened_groups:
            pending_groups.add(group)
        elif group in pending_groups:
            pending_groups.remove(group)
            served_s, phases = time_s, group_phases
    figures = {"Seconds until serving": served_s - start_s}
    for phase, value, unit in PHASE.findall(phases):
        figures[f"Seconds of the last replica: {phase}"] = float(value) * SECONDS_PER_UNIT[unit]
    return figures | measure_window(machine, start_s, served_s)


def print_table(title: str, figures_by_machine: dict[str, Figures], min_value: float) -> None:
    """Prints each figure's distribution over the machines, unless all are below `min_value`."""
    rows: defaultdict[str, dict[str, float]] = defaultdict(
        lambda: dict.fromkeys(figures_by_machine, 0.0)
    )
    for machine_name, figures in figures_by_machine.items():
        for name, value in figures.items():
            rows[name][machine_name] = value
    lines = [f"| {title} | Median | 90% | Highest | Its machine |", "|---|---|---|---|---|"]
    for name, row in sorted(rows.items()):
        values = sorted(row.values())
        if values[-1] >= min_value:
            cells = [
                f"{values[int(share * (len(values) - 1) + 0.5)]:.2f}" for share in (0.5, 0.9, 1)
            ]
            lines.append(f"| {' | '.join([name, *cells, max(row, key=row.__getitem__)])} |")
    sys.stdout.write("\n".join(lines) + "\n\n")


def main() -> None:
    """Prints Markdown tables."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument(
        "--window", type=float, nargs=2, metavar=("START", "END"), help="Unix times"
    )
    parser.add_argument("--min-value", type=float, default=0.03, help="omits smaller figures")
    arguments = parser.parse_args()
    machines = [read_machine(directory) for directory in arguments.directories]
    if arguments.window:
        figures = {machine.name: measure_window(machine, *arguments.window) for machine in machines}
        print_table(f"{len(figures)} machines", figures, arguments.min_value)
        return
    for index in range(1, max(len(machine.start_times) for machine in machines)):
        figures = {
            machine.name: measure_restart(machine, machine.start_times[index])
            for machine in machines
            if index < len(machine.start_times)
        }
        print_table(f"Restart {index} of {len(figures)} machines", figures, arguments.min_value)


if __name__ == "__main__":
    main()
