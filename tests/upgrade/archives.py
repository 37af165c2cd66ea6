import shutil
from pathlib import Path


def unpack(name, folder):
    shutil.unpack_archive(Path(__file__).with_name(name), folder, filter="data")
    return folder


def holds(new, old):
    """Fields may have been added."""
    if isinstance(old, dict):
        return all(holds(new[key], value) for key, value in old.items())
    if isinstance(old, list):
        return len(new) == len(old) and all(map(holds, new, old))
    return new == old
