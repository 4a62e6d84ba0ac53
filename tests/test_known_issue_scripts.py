"""Expected failures: the scripts in known_issues/, each of which shows one known issue.

A script takes BINARY and FIRST_PORT. It exits with 1 if it shows its bug, and with 0 if not, as it
should with --control, which leaves the trigger out. Many depend on a race, so neither outcome fails
a run, nor does a failed set-up. A defect of the script itself does, such as a missing import.
"""

import contextlib
import os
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
TIMEOUT_S = 240
# No behavior of a cluster causes these exceptions.
DEFECT_PATTERN = re.compile(
    r"^(Import|Indentation|ModuleNotFound|Name|Syntax)Error: .*", flags=re.MULTILINE
)
# The scripts lack type annotations, so mypy's other errors are mostly false.
MYPY_DEFECT_PATTERN = re.compile(
    r"^.*\[(attr-defined|call-arg|import-not-found|name-defined|syntax)\]$", flags=re.MULTILINE
)


def list_scripts():
    """Returns a parameter for each line of scripts.tsv: a path, and any reason to skip it."""
    lines = (DIRECTORY / "scripts.tsv").read_text().splitlines()
    return [
        pytest.param(script, marks=[pytest.mark.skip(reason=reason)] if reason else [])
        for script, _, reason in (line.partition("\t") for line in lines)
    ]


def run_script(script, script_index, binary):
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


@pytest.fixture(scope="module")
def results(request, binary):
    """The future result of each selected script. They mostly wait, so several run at once."""
    items = [
        item
        for item in request.session.items
        if item.path == request.path and "results" in item.fixturenames
    ]
    scripts = [
        item.callspec.params["script"] for item in items if not item.get_closest_marker("skip")
    ]
    with ThreadPoolExecutor(max(2, len(os.sched_getaffinity(0)) // 2)) as executor:
        yield {
            script: executor.submit(run_script, script, script_index, binary)
            for script_index, script in enumerate(scripts)
        }
        executor.shutdown(cancel_futures=True)


def find_static_defects(directory, cache_directory):
    """Returns mypy's messages about modules, names, attributes and parameters that do not exist."""
    command = [sys.executable, "-m", "mypy", "--config-file=", "--check-untyped-defs", "--no-color"]
    command += [f"--cache-dir={cache_directory}", *directory.glob("*.py")]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    defects = [match[0] for match in MYPY_DEFECT_PATTERN.finditer(result.stdout)]
    assert defects or re.search(r"\d+ source files?", result.stdout), result
    return defects


def check_script_result(status, output):
    if defect := DEFECT_PATTERN.search(output):
        pytest.fail(f"the script is broken: {defect[0]}\n{output}")
    if status not in (0, 1) or "Traceback (most recent call last)" in output:
        pytest.skip(f"the script's set-up ended with status={status}: {output[-200:]}")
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
    result = run_script(tmp_path / "script.py", 0, "binary")
    with pytest.raises((pytest.fail.Exception, pytest.skip.Exception)) as outcome:
        check_script_result(*result)
    assert outcome.type is pytest.fail.Exception


# Each script has its own timeout, which skips the test. That of pytest would fail it.
@pytest.mark.timeout(0)
@pytest.mark.extended
@pytest.mark.xfail(raises=AssertionError, reason="a known issue of the README")
@pytest.mark.parametrize("script", list_scripts())
def test_script_shows_no_bug(script, results):
    check_script_result(*results[script].result())
