"""A bad entry should cost a site nothing."""

import asyncio

from cubelake import Timeouts
from cubelake.catalog import records
from cubelake.catalog.entries import encode_entry
from cubelake.catalog.stores import open_store
from cubelake.gateway.ingest.committing.steps import appends_for
from cubelake.gateway.ingest.fields import UploadedField
from tests.as_a_user import open_bug
from tests.cluster.failures.test_rescue import GATEWAY, RUN, settled_index


@open_bug(1958)
def test_a_gateway_outlives_an_entry_that_cannot_be_applied(make_cluster):
    cluster = make_cluster(nodes=1, copies=1)
    (lake := cluster.connect()).ingest(RUN.steps([0]), stream="run")
    settled_index(lake)

    async def append_a_step_without_its_size():
        step = {("run", 2): [UploadedField(0, "run", (2**32, 0), (1, 0, 1), 1, None)]}
        entry = encode_entry([records.Commit(appends_for(step, 2.0**32), [], {})])
        store = open_store(cluster.config, "kestrel", GATEWAY)
        page = await store.read(0)
        assert await store.append(page.generation, page.head + 1, entry)
        await store.close()

    asyncio.run(append_a_step_without_its_size())
    cluster.connect(timeouts=Timeouts(retry=3)).extend("run", "90d")
    RUN.check_readable(lake, [0])
