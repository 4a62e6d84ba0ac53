"""Expected failures: the scripts in known_issues/, each of which shows one known issue.

A script takes BINARY and FIRST_PORT. It exits with 1 if it shows its bug, and with 0 if not, as it
should with --control, which leaves the trigger out. Many depend on a race, so each has several
attempts. The run fails if none of them shows the bug, whether they pass or end in their set-up.
"""

import contextlib
import os
import queue
import re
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
CORES_PER_LOAD_SCRIPT = 8
TIMEOUT_S = 900
ATTEMPT_COUNT = 3
# The scripts lack type annotations, so mypy's other errors are mostly false.
MYPY_DEFECT_PATTERN = re.compile(
    r"^.*\[(attr-defined|call-arg|import-not-found|name-defined|syntax)\]$", flags=re.MULTILINE
)


def read_requirements():
    """Returns the words after each script in scripts.tsv, which may be `root` and `load`."""
    rows = map(str.split, (DIRECTORY / "scripts.tsv").read_text().splitlines())
    return {script: set(requirements) for script, *requirements in rows}


def list_scripts():
    is_available = {
        "root": os.geteuid() == 0,
        "load": len(os.sched_getaffinity(0)) >= CORES_PER_LOAD_SCRIPT,
    }
    return [
        pytest.param(
            script,
            marks=[
                pytest.mark.skip(reason=f"this machine lacks the requirement {name!r}")
                for name in requirements
                if not is_available[name]
            ],
        )
        for script, requirements in read_requirements().items()
    ]


def run_script(script, cores, binary):
    """Returns the exit status, which is None after a timeout, and the output."""
    port, core_list = FIRST_PORT + cores[0] * PORTS_PER_SCRIPT, ",".join(map(str, cores))
    command = ["taskset", "-c", core_list, sys.executable, DIRECTORY / script, binary, str(port)]
    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory,
        tempfile.TemporaryFile("w+", errors="replace") as log,
        subprocess.Popen(
            command,
            stdout=log,
            stderr=log,
            env=os.environ | {"TMPDIR": directory},
            start_new_session=True,
        ) as process,
    ):
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(TIMEOUT_S)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        log.seek(0)
        return process.returncode, log.read()


def shows_bug(status, output):
    return status == 1 and re.search(r"^BUG: ", output, flags=re.MULTILINE)


def run_scripts(scripts, core_count, binary):
    """Returns the result of each script's last attempt. Each has `core_count` cores to itself."""
    cores, idle_core_sets = sorted(os.sched_getaffinity(0)), queue.Queue()
    for index in range(max(1, len(cores) // core_count)):
        idle_core_sets.put(cores[index * core_count :][:core_count])

    def run_attempts(script):
        core_set = idle_core_sets.get()
        for _ in range(ATTEMPT_COUNT):
            if shows_bug(*(result := run_script(script, core_set, binary))):
                break
        idle_core_sets.put(core_set)
        return result

    with ThreadPoolExecutor(idle_core_sets.qsize()) as executor:
        return dict(zip(scripts, executor.map(run_attempts, scripts), strict=True))


@pytest.fixture(scope="module")
def results(request, binary):
    """The result of each selected script."""
    items = [
        item
        for item in request.session.items
        if item.path == request.path and "results" in item.fixturenames
    ]
    scripts = [
        item.callspec.params["script"] for item in items if not item.get_closest_marker("skip")
    ]
    requirements = read_requirements()
    load_scripts = [script for script in scripts if "load" in requirements[script]]
    other_scripts = [script for script in scripts if script not in load_scripts]
    results = run_scripts(other_scripts, CORES_PER_SCRIPT, binary)
    return results | run_scripts(load_scripts, CORES_PER_LOAD_SCRIPT, binary)


def find_static_defects(directory, cache_directory):
    """Returns mypy's messages about modules, names, attributes and parameters that do not exist."""
    command = [sys.executable, "-m", "mypy", "--config-file=", "--check-untyped-defs", "--no-color"]
    command += [f"--cache-dir={cache_directory}", *directory.glob("*.py")]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    defects = [match[0] for match in MYPY_DEFECT_PATTERN.finditer(result.stdout)]
    assert defects or re.search(r"\d+ source files?", result.stdout), result
    return defects


def check_script_result(status, output):
    if status != 0 and not shows_bug(status, output):
        pytest.fail(f"the script is broken, or its set-up failed: {status=}\n{output}")
    assert status == 0, output


def test_each_script_is_listed():
    listed_paths = {DIRECTORY / parameter.values[0] for parameter in list_scripts()}
    assert set(DIRECTORY.rglob("*.py")) - set(DIRECTORY.glob("harness/*.py")) == listed_paths


def test_scripts_use_only_names_that_exist(tmp_path):
    """This includes the harness, the skipped scripts, and the lines that a run does not reach."""
    assert find_static_defects(DIRECTORY, tmp_path) == []


@pytest.mark.parametrize(
    "source", ["time.sleep(1)", "import absent", "from harness import absent", "if"]
)
def test_broken_script_is_detected(source, tmp_path):
    (tmp_path / "harness.py").touch()
    (tmp_path / "script.py").write_text(source)
    assert find_static_defects(tmp_path, tmp_path / "cache")
    result = run_script(tmp_path / "script.py", sorted(os.sched_getaffinity(0)), "binary")
    with pytest.raises(pytest.fail.Exception):
        check_script_result(*result)


# Each script has its own timeout.
@pytest.mark.timeout(0)
@pytest.mark.extended
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue of the README")
@pytest.mark.parametrize("script", list_scripts())
def test_script_shows_no_bug(script, results):
    check_script_result(*results[script])
