"""The wrapper that gives each test its cores and temporary space."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from local_cluster import wait_until

SCRIPT = Path(__file__).parents[1] / "scripts/reserve_resources.py"
CORES = sorted(os.sched_getaffinity(0))
REPORT_AND_WAIT = """
import json, os, sys
print(json.dumps([sorted(os.sched_getaffinity(0)), os.environ["TMPDIR"]]), flush=True)
sys.stdin.read()
"""


@pytest.fixture
def start_command(tmp_path):
    """Starts commands that hold their reservations until their standard input closes."""
    processes = []

    def start(*options, source=REPORT_AND_WAIT):
        command = [sys.executable, SCRIPT, f"--lock-directory={tmp_path}/locks", *options]
        process = subprocess.Popen(
            [*command, sys.executable, "-c", source],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | {"TMPDIR": str(tmp_path)},
        )
        processes.append(process)
        return process

    yield start
    for process in processes:
        process.stdin.close()
    for process in processes:
        process.wait()


def read_reservation(process):
    cores, directory = json.loads(process.stdout.readline())
    return cores, Path(directory)


def assert_waits(process):
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(1)


@pytest.mark.skipif(len(CORES) < 2, reason="it needs two cores")
def test_concurrent_commands_get_different_cores_and_directories(start_command):
    first, second = (read_reservation(start_command("--cores=1")) for _ in range(2))
    assert [first[0], second[0]] == [CORES[:1], CORES[1:2]]
    assert first[1] != second[1]


def test_command_waits_for_cores_until_their_holder_is_killed(start_command):
    holder = start_command("--cores=10000", "--disk")
    assert read_reservation(holder)[0] == CORES
    waiter = start_command("--cores=1", source="")
    assert_waits(waiter)
    holder.kill()
    assert waiter.wait() == 0


def test_command_that_exceeds_tmpfs_has_the_disk_to_itself(start_command, tmp_path):
    space_gib = max(shutil.disk_usage(path).total for path in ("/dev/shm", tmp_path)) >> 30  # noqa: S108
    if space_gib > 900:
        pytest.skip(f"{space_gib=} needs more lock files than a process can usually open")
    holder = start_command("--cores=1", f"--space-gib={space_gib + 1}")
    assert read_reservation(holder)[1].parent == tmp_path
    waiter = start_command("--cores=1", "--disk", source="")
    assert_waits(waiter)
    holder.stdin.close()
    assert waiter.wait() == 0


def test_reservations_of_different_sizes_all_finish(start_command):
    sizes = [1, len(CORES), 2] * 4
    processes = [start_command(f"--cores={size}", source="") for size in sizes]
    wait_until(lambda: all(process.poll() == 0 for process in processes))


@pytest.mark.parametrize(
    ("ending", "expected_status"),
    [("pass", 0), ("exit(3)", 3), ("os.kill(os.getpid(), 15)", 143), ("time.sleep(600)", 137)],
)
def test_status_is_returned_and_files_of_a_failure_are_kept(
    start_command, tmp_path, ending, expected_status
):
    source = f"import os, tempfile, time; tempfile.mkstemp(); {ending}"
    assert start_command("--disk", "--timeout-s=5", source=source).wait() == expected_status
    assert any(tmp_path.glob("raftvec-test-*/*")) == (expected_status != 0)
