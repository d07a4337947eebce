"""Part of an expired step, which the lake cannot recognise. See scenes.py."""

import time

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


@scene_in(SCENES)
def repeating_part_of_an_expired_upload_is_no_news(cluster):
    _, orca, lynx = start(cluster)
    orca.ingest(OLD.field(0))
    cut(cluster, "orca")
    orca.ingest(OLD.steps([1], ["2t", "10u"]), expires="5s")
    lynx.ingest(OLD.field(1))
    time.sleep(20)
    heal(cluster, "orca")
    events = orca.subscribe({"expver": "0001", "param": "2t"}, timeout=2)
    assert [one.key["date"] for one in events] == ["19900101", "19900102"]
