"""Where the compiled forms of the hot modules lie.

Each module that has a .pxd file beside it is plain Python, which an install also compiles with Cython, using
the C types in that file. A build lies in a folder that is named for the sources it was made from. So after an
edit, or without a C compiler, no build is found and the source runs: more slowly, with the same results.
"""

import hashlib
import sysconfig
from functools import cache
from pathlib import Path

_PACKAGE = Path(__file__).parent


def sources() -> list[Path]:
    """A .pyx file does what Python cannot, and is compiled in place of the module of its name."""
    native = (types.with_suffix(".pyx") for types in sorted(_PACKAGE.rglob("*.pxd")))
    return [source if source.exists() else source.with_suffix(".py") for source in native]


@cache
def folder() -> Path:
    """Of the build that matches the present sources, whether or not it has been made."""
    digest = hashlib.sha256(sysconfig.get_config_var("EXT_SUFFIX").encode())
    for source in sources():
        digest.update(bytes(source.relative_to(_PACKAGE)))
        digest.update(source.read_bytes() + source.with_suffix(".pxd").read_bytes())
    return _PACKAGE / "_compiled" / digest.hexdigest()[:16]


def path_of(package: str) -> str:
    """A package with compiled modules puts this first in its `__path__`."""
    return str(folder().joinpath(*package.split(".")[1:]))
