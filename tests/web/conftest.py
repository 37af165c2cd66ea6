import pytest

from tests.web import dashboard

browser = pytest.fixture(dashboard.launch, scope="module")
visit = pytest.fixture(dashboard.pages)
