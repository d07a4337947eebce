"""`cleanup --save --free` deletes nothing that it has not saved."""

from click.testing import CliRunner

from cubelake.cli.operating import cleanup
from tests.as_a_user import day, grib
from tests.lake import eventually


def test_what_is_set_aside_during_the_save_stays(make_cluster, run_cli, monkeypatch, tmp_path):
    cluster = make_cluster(nodes=4, settings={"sealing": False})
    lake, (node, other, *_) = cluster.connect(), cluster.names(role="node")
    early, late = grib(day(0)), grib(day(0), expver="0002")
    save_aside = cleanup.save_aside

    def kept():
        return b"".join(path.read_bytes() for path in cluster.data(node).glob("v1/aside/*/*.data"))

    def set_aside(field):
        lake.drain(node, drain=False)
        lake.drain(other)
        run_cli("settle", cluster)
        lake.ingest(field)
        run_cli("settle", cluster)
        lake.drain(other, drain=False)
        lake.drain(node)
        run_cli("settle", cluster)
        eventually(lambda: field in kept())

    def save_slowly(*arguments):
        saved = save_aside(*arguments)
        set_aside(late)
        return saved

    set_aside(early)
    monkeypatch.setattr(cleanup, "save_aside", save_slowly)
    arguments = [str(cluster.config_path), node, "--save", str(tmp_path), "--free"]
    assert CliRunner().invoke(cleanup.cleanup, arguments, catch_exceptions=False).exit_code == 0
    assert early in [path.read_bytes() for path in tmp_path.glob("*.grib")]
    assert late in kept()
    aside = cluster.data(node) / "v1" / "aside"
    assert not any((aside / path.stem).exists() for path in tmp_path.glob("*.grib"))
