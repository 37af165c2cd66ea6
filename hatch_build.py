"""Compiles the hot modules whenever oddspan is installed. See src/oddspan/compiled.py."""

import runpy
import shutil
import tempfile
from pathlib import Path

from Cython.Build import cythonize
from hatchling.builders.hooks.plugin.interface import BuildHookInterface
from setuptools import Distribution, Extension
from setuptools.errors import CCompilerError, ExecError, PlatformError

# A fused multiply and add would round a clock's error otherwise than Python does.
FLAGS = ["-O2", "-g0", "-ffp-contract=off"]


class Compile(BuildHookInterface):
    def initialize(self, version, build_data):
        root = Path(self.root, "src").resolve()
        compiled = runpy.run_path(str(root / "oddspan/compiled.py"))
        folder = compiled["folder"]()
        built = folder
        try:
            if version != "editable" and not folder.exists():
                # Only an editable install writes to the checkout, which may be read-only.
                self.scratch = tempfile.TemporaryDirectory()
                built = Path(self.scratch.name, "compiled", folder.name)
            if not built.exists():
                build(root, compiled["sources"](), built)
        except (CCompilerError, ExecError, PlatformError, OSError) as error:
            self.app.display_warning(f"Oddspan will run as plain Python, more slowly: {error}")
            return
        if version != "editable":
            build_data.update(pure_python=False, infer_tag=True)
            build_data["force_include"][str(built)] = str(folder.relative_to(root))


def build(root, sources, folder):
    names = {".".join(source.relative_to(root).with_suffix("").parts): str(source) for source in sources}
    shutil.rmtree(folder.parent, ignore_errors=True)
    with tempfile.TemporaryDirectory() as scratch:
        modules = cythonize(
            [Extension(name, [source], extra_compile_args=FLAGS) for name, source in names.items()],
            build_dir=scratch,
            include_path=[str(root)],
            compiler_directives={"annotation_typing": False},
        )
        command = Distribution({"ext_modules": modules}).get_command_obj("build_ext")
        command.build_lib, command.build_temp = f"{scratch}/lib", scratch
        command.parallel = True
        command.ensure_finalized()
        command.run()
        folder.parent.mkdir()
        shutil.move(Path(scratch, "lib", "oddspan"), folder)
