import platform

import pytest

from oddspan.cluster import children
from oddspan.cluster.config import host_name


@pytest.mark.parametrize(
    ("name", "library", "mode", "tuned"),
    [
        (host_name(0), ("glibc", "2.36"), "always [madvise] never", True),
        ("a", ("glibc", "2.36"), "always [madvise] never", False),
        (host_name(0), ("glibc", "2.31"), "always [madvise] never", False),
        (host_name(0), ("glibc", "2.36"), "always madvise [never]", False),
        (host_name(0), ("", ""), None, False),
    ],
)
def test_only_a_host_that_can_have_huge_pages_leaves_pythons_allocator(
    name, library, mode, tuned, tmp_path, monkeypatch
):
    monkeypatch.setattr(platform, "libc_ver", lambda: library)
    monkeypatch.setattr(children, "HUGE_PAGE_MODE", tmp_path / "enabled")
    if mode:
        children.HUGE_PAGE_MODE.write_text(mode)
    assert ("PYTHONMALLOC" in children.tuning(name)) == tuned
