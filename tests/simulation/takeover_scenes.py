"""What an upload behind a cut does to a silent site's withdrawn fields. See scenes.py."""

import functools
import time

from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import RIVAL, RUN, start

SCENES = {}
scene = functools.partial(scene_in, SCENES)


@scene("lacks", "repeats", "changes")
def a_withdrawn_field_can_return_unless_the_step_was_whole_and_the_upload(cluster, how):
    """`how` says what the upload does with a readable field that only the silent site has."""
    orca, lynx = start(cluster, ("orca", "lynx"))
    withdrawn = RUN.request([0], ["msl"])
    orca.ingest(RUN.field(0, "2t"), attempt=1)
    lynx.ingest(RUN.steps([0], ["msl", "10u"]), attempt=1)
    orca.withdraw(withdrawn, "wrong")
    time.sleep(5)
    cluster.links.cut("orca", "lynx")
    time.sleep(12)
    third = {"lacks": b"", "repeats": RUN.field(0, "10u"), "changes": RIVAL.field(0, "10u")}[how]
    orca.ingest(RIVAL.field(0, "2t") + third, attempt=2)
    cluster.links.heal("orca", "lynx")
    time.sleep(12)
    orca.reinstate(withdrawn)
    answer = orca.download(withdrawn, partial=True)
    found = [*map(bytes, answer.messages())], [gap.reason for gap in answer.missing]
    assert found == (([RUN.field(0, "msl")], ["mixed"]) if how == "lacks" else ([], ["superseded"]))
