import pytest

from tests.sealed.volumes import FORM


@pytest.fixture(autouse=True, params=["records", "cubes"])
def form(request, monkeypatch):
    monkeypatch.setitem(FORM, "cubes", request.param == "cubes")
    return request.param
