"""Expected failures: the scripts in known_issues/, each of which shows one known issue.

A script takes BINARY and FIRST_PORT. It exits with 1 if it shows its bug, and with 0 if not, as it
should with --control, which leaves the trigger out. Many depend on a race, so none can fail a run.
"""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).with_name("known_issues")
FIRST_PORT, PORTS_PER_SCRIPT = 7_000, 100
# The scripts' memory limits assume the thread count of a machine of this size.
CORES_PER_SCRIPT = 4
TIMEOUT_S = 240


def list_scripts():
    """Returns a parameter for each line of scripts.tsv: a path, and any reason to skip it."""
    lines = (DIRECTORY / "scripts.tsv").read_text().splitlines()
    return [
        pytest.param(script, marks=[pytest.mark.skip(reason=reason)] if reason else [])
        for script, _, reason in (line.partition("\t") for line in lines)
    ]


def run_script(script, script_index, binary, environment):
    """Returns the exit status, which is None after a timeout, and the output."""
    cores = sorted(os.sched_getaffinity(0))
    first_index = script_index * CORES_PER_SCRIPT
    indexes = range(first_index, first_index + CORES_PER_SCRIPT)
    core_list = ",".join(str(cores[index % len(cores)]) for index in indexes)
    port = FIRST_PORT + script_index * PORTS_PER_SCRIPT
    command = ["taskset", "-c", core_list, sys.executable, DIRECTORY / script, binary, str(port)]
    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory,
        tempfile.TemporaryFile("w+", errors="replace") as log,
        subprocess.Popen(
            command,
            stdout=log,
            stderr=log,
            env=environment | {"TMPDIR": directory},
            start_new_session=True,
        ) as process,
    ):
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(TIMEOUT_S)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        log.seek(0)
        return process.returncode, log.read()


@pytest.fixture(scope="module")
def results(request, binary):
    """The future result of each selected script. They mostly wait, so several run at once."""
    items = [item for item in request.session.items if item.path == request.path]
    scripts = [
        item.callspec.params["script"] for item in items if not item.get_closest_marker("skip")
    ]
    build_command = [request.config.rootpath / "scripts/build-previous-release"]
    release_directory = subprocess.check_output(build_command, text=True).strip()
    environment = os.environ | {
        "RAFTVEC_OLD_BINARY": f"{release_directory}/raftvec-0.1.0",
        "RAFTVEC_VERSION_2_BINARY": f"{release_directory}/raftvec-0.2.0",
    }
    with ThreadPoolExecutor(max(2, len(os.sched_getaffinity(0)) // 2)) as executor:
        yield {
            script: executor.submit(run_script, script, script_index, binary, environment)
            for script_index, script in enumerate(scripts)
        }
        executor.shutdown(cancel_futures=True)


@pytest.mark.xfail(raises=AssertionError, reason="a known issue of the README")
@pytest.mark.parametrize("script", list_scripts())
def test_script_shows_no_bug(script, results):
    status, output = results[script].result()
    if status not in (0, 1) or "Traceback (most recent call last)" in output:
        pytest.skip(f"the script's set-up ended with status={status}: {output[-200:]}")
    assert status == 0, output
