"""Restores some sectors of the unsynced writes that a power loss has discarded."""

import os
import random
from pathlib import Path

SECTOR_BYTES = 512


def read_files(directory: Path) -> dict[Path, bytes]:
    """Returns the content of each file below `directory`, including its unsynced writes."""
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def tear_files(cached_files: dict[Path, bytes], generator: random.Random) -> list[Path]:
    """Writes some sectors of `cached_files` that the remounted disk lacks, and lists their files.

    A file keeps the directory entry that the file system recovered. A file that was shorter gets
    the cached length, with zeros in the sectors that are not chosen.
    """
    torn_paths = []
    for path, cached in cached_files.items():
        if not path.is_file() or (durable := path.read_bytes()) == cached:
            continue
        probability = generator.choice([0.5, 0.9, 0.99])
        with path.open("r+b") as file:
            file.truncate(max(len(cached), len(durable)))
            for offset in range(0, len(cached), SECTOR_BYTES):
                sector = cached[offset : offset + SECTOR_BYTES]
                is_unsynced = sector != durable[offset : offset + SECTOR_BYTES]
                if is_unsynced and generator.random() < probability:
                    os.pwrite(file.fileno(), sector, offset)
            os.fsync(file.fileno())
        torn_paths.append(path)
    return torn_paths
