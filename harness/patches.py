"""Watching the firmware, and switching its rules off."""

import inspect
import textwrap
from contextlib import contextmanager
from unittest.mock import patch

from oddspan.mesh.install import Kit


@contextmanager
def rewritten(function, old, new):
    """The function, for all its callers, with one piece of its source replaced."""
    function = inspect.unwrap(function)
    source = textwrap.dedent(inspect.getsource(function))
    assert old in source, f"{function.__qualname__} no longer says {old!r}"
    scope, code = {}, function.__code__
    exec(source.replace(old, new), function.__globals__, scope)
    function.__code__ = inspect.unwrap(scope[function.__name__]).__code__
    try:
        yield
    finally:
        function.__code__ = code


@contextmanager
def watched(owner, name, note):
    """Yields a list that gets `note(*arguments)` before each call."""
    notes, function = [], getattr(owner, name)

    def watching(*arguments):
        notes.append(note(*arguments))
        return function(*arguments)

    with patch.object(owner, name, watching):
        yield notes


@contextmanager
def booted(wrap=lambda firmware: firmware):
    """Yields each sensor's latest firmware, by its number. The medium runs `wrap(firmware)`."""
    sensors, boot = {}, Kit.boot_sensor

    def booting(kit, node, *more):
        sensors[node] = boot(kit, node, *more)
        return wrap(sensors[node])

    with patch.object(Kit, "boot_sensor", booting):
        yield sensors
