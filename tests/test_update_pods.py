"""deploy/update-pods, with a stand-in for kubectl that has one outdated pod."""

import os
import subprocess
from pathlib import Path

SCRIPT = Path(__file__).parent.parent / "deploy" / "update-pods"
KUBECTL = """#!/bin/sh
cd "$(dirname "$0")"
case "$*" in
*poddisruptionbudget*) ;;
*statefulset*--ignore-not-found*) [ -e deleted ] || echo "1 1 1 new" ;;
*statefulset*) [ ! -e deleted ] && echo "1 1 1 new" ;;
*eviction*)
    [ -e error ] && cat error >&2 && rm error && exit 1
    touch evicted ;;
*) [ -e evicted ] && echo "uid new True" || echo "uid old True" ;;
esac
"""


def run_update(directory):
    (directory / "kubectl").write_text(KUBECTL)
    (directory / "kubectl").chmod(0o755)
    environment = os.environ | {"PATH": f"{directory}:{os.environ['PATH']}"}
    return subprocess.run(
        [SCRIPT, "search"], env=environment, capture_output=True, text=True, check=False, timeout=60
    )


def test_eviction_that_the_disruption_budget_refuses_is_repeated(tmp_path):
    (tmp_path / "error").write_text("Error from server (TooManyRequests): Cannot evict pod")
    result = run_update(tmp_path)
    assert result.returncode == 0
    assert "evicted raftvec-0" in result.stdout


def test_forbidden_eviction_ends_the_update(tmp_path):
    (tmp_path / "error").write_text("Error from server (Forbidden): pods is forbidden")
    result = run_update(tmp_path)
    assert result.returncode == 1
    assert "Forbidden" in result.stderr


def test_statefulset_that_is_deleted_during_the_update_fails_it(tmp_path):
    (tmp_path / "deleted").touch()
    assert run_update(tmp_path).returncode == 1
