import subprocess
import sys


def test_every_benchmark_finds_the_code_that_it_measures(pytestconfig):
    root = pytestconfig.rootpath
    modules = [
        ".".join(path.relative_to(root).with_suffix("").parts) for path in root.glob("benchmarks/**/*.py")
    ]
    assert modules
    subprocess.run([sys.executable, "-c", f"import {', '.join(modules)}"], cwd=root, check=True)
