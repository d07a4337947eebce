"""When a write leaves one of its nodes."""

import asyncio
import gc

import pytest

from cubelake.errors import Unavailable
from cubelake.gateway.ingest.copying import Copying
from cubelake.membership.node_link import LAG_SECONDS
from tests.gateway.placement.paper_site import PaperSite
from tests.gateway.test_overload import run  # noqa: F401


@pytest.mark.parametrize(
    ("is_busy", "has_spare", "is_whole"),
    [(False, True, False), (False, False, True), (True, True, True)],
)
def test_a_late_node_is_left_only_if_it_finishes_nothing_and_can_be_spared(
    run,  # noqa: F811
    is_busy,
    has_spare,
    is_whole,
):
    nodes = list(PaperSite(3).nodes.all.values())

    async def write(node):
        for _ in range(30 * (node is nodes[0])):
            other_write = asyncio.sleep(LAG_SECONDS / 10)
            await (node.race(other_write, []) if is_busy else other_write)

    async def main():
        return await Copying(nodes, write).is_whole(lambda late: has_spare and late == nodes[:1])

    assert run(main()) == is_whole


def test_a_second_copy_that_fails_leaves_no_error_for_the_log(caplog):
    async def write(node):
        raise Unavailable("the node has lost the field")

    async def main():
        with pytest.raises(Unavailable):
            await Copying(list(PaperSite(3).nodes.all.values()), write).is_whole(lambda late: False)

    asyncio.run(main())
    gc.collect()
    assert "never retrieved" not in caplog.text
