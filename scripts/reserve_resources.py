#!/usr/bin/env python3
"""Runs a test command on cores and temporary space that no other such command uses.

Each core, and each GiB of a file system, is a locked file. The kernel releases the locks when this
process ends. A command takes all of its locks or none, so reservations cannot deadlock.
"""

import argparse
import contextlib
import fcntl
import os
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

TMPFS_DIRECTORY = Path("/dev/shm")  # noqa: S108 - only the parent of private directories
GIB = 1 << 30
POLL_INTERVAL_S = 0.01


def try_lock_files(
    stack: contextlib.ExitStack, prefix: Path, numbers: Iterable[int], count: int
) -> list[int] | None:
    """Locks `count` of the files `prefix`-`number` until `stack` closes, or locks none."""
    with contextlib.ExitStack() as attempt:
        locked_numbers = []
        for number in numbers:
            file = attempt.enter_context(Path(f"{prefix}-{number}").open("a"))
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                locked_numbers.append(number)
            if len(locked_numbers) == count:
                stack.push(attempt.pop_all())
                return locked_numbers
    return None


def count_tmpfs_gib() -> int:
    """Returns the usable space of tmpfs, which leaves half of the available memory to processes."""
    # Tests run programs and preload libraries from their temporary directories.
    if os.statvfs(TMPFS_DIRECTORY).f_flag & os.ST_NOEXEC:
        return 0
    available_kib = int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0])
    return min(shutil.disk_usage(TMPFS_DIRECTORY).free, available_kib * 1024 // 2) // GIB


def try_reserve_space(stack: contextlib.ExitStack, options: argparse.Namespace) -> Path | None:
    """Returns a directory whose file system has `options.space_gib` reserved."""
    disk_directory = Path(tempfile.gettempdir())
    # If the disk is too small, commands run one at a time.
    disk_gib = max(shutil.disk_usage(disk_directory).free // GIB, options.space_gib)
    tmpfs_gib = 0 if options.disk else count_tmpfs_gib()
    for directory, free_gib in (TMPFS_DIRECTORY, tmpfs_gib), (disk_directory, disk_gib):
        prefix = options.lock_directory / f"space-{directory.stat().st_dev}"
        if try_lock_files(stack, prefix, range(free_gib), options.space_gib):
            return directory
    return None


@contextlib.contextmanager
def reserve_resources(options: argparse.Namespace) -> Iterator[tuple[list[int], Path]]:
    """Waits for the reservation, and yields its cores and the directory that has its space."""
    allowed_cores = tuple(sorted(os.sched_getaffinity(0)))
    core_count = min(options.cores, len(allowed_cores))
    options.lock_directory.mkdir(exist_ok=True)
    # Only the head of the queue polls, so small reservations cannot starve a large one.
    with (options.lock_directory / f"queue-{hash(allowed_cores)}").open("a") as queue:
        fcntl.flock(queue, fcntl.LOCK_EX)
        while True:
            with contextlib.ExitStack() as stack:
                prefix = options.lock_directory / "core"
                cores = try_lock_files(stack, prefix, allowed_cores, core_count)
                if cores and (directory := try_reserve_space(stack, options)):
                    queue.close()
                    yield cores, directory
                    return
            time.sleep(POLL_INTERVAL_S)


def run_command(command: Sequence[str], parent_directory: Path, timeout_s: int) -> int:
    """Returns the exit status. The command's TMPDIR is kept if it fails and leaves files there."""
    directory = Path(tempfile.mkdtemp(prefix="raftvec-test-", dir=parent_directory))
    environment = os.environ | {"TMPDIR": str(directory)}
    # With --foreground, the command stays in the process group that receives an interrupt.
    command = ["timeout", "--foreground", "--verbose", "--signal=KILL", str(timeout_s), *command]
    status = subprocess.run(command, env=environment, check=False).returncode  # noqa: S603
    if status == 0 or not any(directory.iterdir()):
        shutil.rmtree(directory, ignore_errors=True)
    return status if status >= 0 else 128 - status


def parse_positive_integer(text: str) -> int:
    """Parses the value of an option."""
    if not text.isdecimal() or int(text) == 0:
        message = f"expected a positive integer, got {text!r}"
        raise argparse.ArgumentTypeError(message)
    return int(text)


def parse_options() -> argparse.Namespace:
    """Parses the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default, description in (
        ("--cores", 2, "number of cores; a smaller machine gives all that it has"),
        ("--space-gib", 1, "space in the command's TMPDIR"),
        ("--timeout-s", 1_200, "limit of the command's duration, without the wait for resources"),
    ):
        parser.add_argument(name, type=parse_positive_integer, default=default, help=description)
    parser.add_argument("--disk", action="store_true", help="do not put TMPDIR on tmpfs")
    default_lock_directory = TMPFS_DIRECTORY / f"raftvec-test-locks-{os.getuid()}"
    parser.add_argument("--lock-directory", type=Path, default=default_lock_directory)
    parser.add_argument("program")
    parser.add_argument("arguments", nargs=argparse.REMAINDER)
    return parser.parse_args()


def main() -> int:
    """Runs the command, and reports what it used."""
    options = parse_options()
    with reserve_resources(options) as (cores, directory):
        os.sched_setaffinity(0, cores)
        start_time = time.monotonic()
        status = run_command([options.program, *options.arguments], directory, options.timeout_s)
        duration_s = time.monotonic() - start_time
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu_s = usage.ru_utime + usage.ru_stime
    sys.stderr.write(
        f"reservation: {cores=} directory={directory} {duration_s=:.1f} {cpu_s=:.1f}\n"
    )
    return status


if __name__ == "__main__":
    sys.exit(main())
