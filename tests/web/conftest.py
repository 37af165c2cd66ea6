import pytest

from harness.web import dashboard

browser = pytest.fixture(dashboard.launch, scope="module")
visit = pytest.fixture(dashboard.pages)
