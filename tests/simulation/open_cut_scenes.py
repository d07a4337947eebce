"""A sound step that the lake still calls mixed. See scenes.py."""

from tests.simulation.cut_scenes import OLD, cut, heal, read
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import start

SCENES = {}


@scene_in(SCENES)
def repeating_part_of_an_expired_upload_mixes_nothing(cluster):
    kestrel, orca, lynx = start(cluster)
    orca.ingest(OLD.steps([0], ["2t", "10u"]), attempt=1, expires="5s")
    kestrel.ingest(OLD.field(0, "msl"), attempt=1)
    cut(cluster, "lynx")
    lynx.ingest(OLD.field(0), attempt=2)
    heal(cluster, "lynx")
    assert read(lynx) == ({OLD.field(0), OLD.field(0, "msl")}, [])
