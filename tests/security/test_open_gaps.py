"""Rights that outlast what should have ended them."""

import cubelake
from cubelake import grib
from tests.as_a_user import attempt, open_bug
from tests.cluster.failures.test_after_a_rescue import PRIVATE, lose_entries, outsider
from tests.cluster.failures.test_rescue import GATEWAY, RUN, settled_index
from tests.lake import eventually


@open_bug(1835, is_race=True)
def test_found_messages_stay_private_without_the_lines_between_them(
    make_cluster, run_cli, tmp_path
):
    cluster = make_cluster(sites=["kestrel", "orca"], settings={"sealing": False})
    lake = cluster.connect("kestrel")
    eventually(lambda: lake.ingest(RUN.steps([0]), project="p1"))
    cluster.links.cut("kestrel", "orca")
    index = settled_index(lake)
    lake.ingest(PRIVATE.steps([0]), project="p1")
    lose_entries(cluster, index)
    run_cli("rescue", cluster.config_path, GATEWAY, "--accept-loss", found := tmp_path / "found")
    cluster.start(*cluster.names("orca"))
    orca = cluster.connect("orca")
    writer = orca.with_token(orca.issue_token("bo", "write", "orca")["token"])
    bare = list(grib.scan(b"".join(path.read_bytes() for path in found.iterdir())))
    if not isinstance(attempt(lambda: writer.ingest(bare)), cubelake.CubelakeError):
        assert not outsider(orca).download(PRIVATE.request([0]), partial=True).messages()
