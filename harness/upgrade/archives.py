"""Unpacking what releases have stored, and comparing it with what is served now."""

import shutil
from pathlib import Path

ARCHIVES = Path(__file__).parents[2] / "tests/upgrade"


def unpack(name, folder):
    shutil.unpack_archive(ARCHIVES / name, folder, filter="data")
    return folder


def holds(new, old):
    """Fields may have been added."""
    if isinstance(old, dict):
        return all(holds(new[key], value) for key, value in old.items())
    if isinstance(old, list):
        return len(new) == len(old) and all(map(holds, new, old))
    return new == old
