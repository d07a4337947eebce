import pytest

from tests.kernel.fields import Shelf


@pytest.fixture
def shelf(tmp_path):
    with open(tmp_path / "fields", "w+b", buffering=0) as file:
        yield Shelf(file)
