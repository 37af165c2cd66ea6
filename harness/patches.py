"""Watching the firmware, and switching its rules off."""

import inspect
import sys
import textwrap
from contextlib import ExitStack, contextmanager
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
def overridden(kind, **methods):
    """New objects of a compiled class have these methods. Such a class cannot be patched."""
    name, modules = kind.__name__, [each for path, each in sys.modules.items() if path.startswith("oddspan.")]
    subclass = type(name, (kind,), {"__slots__": (), **methods})
    with ExitStack() as stack:
        for module in modules:
            if vars(module).get(name) is kind:
                stack.enter_context(patch.object(module, name, subclass))
        yield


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
