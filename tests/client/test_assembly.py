"""Frames become a Result, or an error, and never a wrong Result."""

import io
import mmap

import numpy as np
import pytest

from cubelake import Conflict, CubelakeError, Unavailable
from cubelake.client.read.assembly import assemble
from cubelake.client.read.download import download_bytes, download_file
from cubelake.kernel.tiles import float_tile
from cubelake.model.slices import rows_of
from cubelake.protocol.answer import End, Failure, Messages, Omission, Values, frame_head
from tests.client.answers import cells, days, read, result_of, site_frames, variable

T2 = variable()


def one_site(site="orca", values=((1, 2), (3, 4))):
    return site_frames(site, [(T2, days(0, 1), values)])


def test_sites_and_streams_merge_in_time_order():
    frames = site_frames("orca", [(T2, days(0, 3), [[0, 0], [3, 3]]), (T2, days(1), [[1, 1]])])
    frames += site_frames("lynx", [(T2, days(2, 4), [[2, 2], [4, 4]])])
    (series,) = read(frames, End(["lynx", "orca"])).series()
    assert series.values[:, 0].tolist() == [0, 1, 2, 3, 4]
    assert str(series.times[-1]) == "1990-01-05T00:00:00"
    assert series.sites == ["lynx", "orca"]


@pytest.mark.parametrize("spans", [[0, 4], [0, 2, 2, 2], [0, 1, 1, 2, 3, 1], [2, 2, 1, 1, 0, 1]])
def test_a_tile_may_span_series_between_which_another_sites_rows_lie(spans):
    other = variable(expver="0002")
    values = np.array([[0.0, 0], [1, 1], [10, 10], [11, 11]])
    orca = site_frames("orca", [(other, days(0, 1), values[:2]), (T2, days(0, 1), values[2:])])[0]
    lynx = site_frames("lynx", [(other, days(2), [[2, 2]]), (T2, days(2), [[12, 12]])])
    tile = float_tile(values[rows_of(packed := np.array(spans).tobytes())])
    frames = [orca, *lynx, frame_head(Values("orca", "h4", packed), len(tile)) + tile]
    series = read(frames, End(["lynx", "orca"])).series()
    assert sorted(one.values[:, 0].tolist() for one in series) == [[0, 1, 2], [10, 11, 12]]


def test_fields_sort_by_variable_with_levels_by_size():
    held = [(variable("130", levelist=level), days(0), [[0, 0]]) for level in ("1000", "50", "850")]
    keys = [field.key for field in result_of(held).fields()]
    assert [key["levelist"] for key in keys] == ["50", "850", "1000"]
    assert (keys[0]["date"], keys[0]["time"], keys[0]["param"]) == ("19900101", "0000", "130")


def test_points_come_in_the_order_asked_with_duplicates():
    grids = {"h4": cells([10, 20], [30, 40], order=[1, 0, 1])}
    (field,) = result_of([(T2, days(0), [[5, 6]])], grids).fields()
    assert field.values.tolist() == [6, 5, 6]
    assert field.latitude.tolist() == [20, 10, 20]


def test_a_later_share_replaces_all_sent_under_the_first():
    frames = one_site() + site_frames("orca", [(T2, days(5), [[7, 8]])])
    assert read(frames, End(["orca"])).series()[0].values.tolist() == [[7, 8]]


def test_rows_sent_under_a_replaced_share_do_not_count():
    with pytest.raises(Unavailable, match="lacks fields"):
        read(one_site() + one_site()[:1], End(["orca"]))


def test_a_site_that_end_does_not_list_is_withdrawn():
    lost = site_frames("lynx", [(T2, days(2), [[9, 9]]), (T2, days(3), [[9, 9]])])[:2]
    assert len(read(one_site() + lost, End(["orca"]))) == 2


@pytest.mark.parametrize("sent", [True, False])
def test_omitted_rows_are_dropped_and_need_not_arrive(sent):
    twins = site_frames("lynx", [(T2, days(1), [[9, 9]])])
    end = End(["orca", "lynx"], omitted=[Omission("lynx", 0), Omission("orca", 0, bytes(8))])
    result = read(one_site() + twins[: 1 + sent], end)
    assert result.series()[0].values.tolist() == [[3, 4]]


def test_a_repeated_frame_neither_doubles_rows_nor_stands_for_others():
    site_result, second, first = site_frames(
        "orca", [(T2, days(0), [[1, 1]]), (T2, days(1), [[2, 2]])]
    )
    assert len(read([site_result, first, first, second], End(["orca"]))) == 2
    with pytest.raises(Unavailable):
        read([site_result, first, first], End(["orca"]))


def test_an_answer_cut_anywhere_is_an_error():
    whole = b"".join([*one_site(), frame_head(End(["orca"]))])
    for length in range(len(whole)):
        with pytest.raises(Unavailable, match="closing frame"):
            assemble(io.BytesIO(whole[:length]))


def test_a_failure_frame_raises_its_own_error():
    with pytest.raises(Conflict, match="two sites"):
        read(one_site(), Failure(Conflict("held at two sites").to_problem()))


def test_values_without_a_share_are_an_error():
    with pytest.raises(CubelakeError, match="never announced"):
        read(one_site()[1:], End([]))


@pytest.mark.parametrize("memory_limit", [None, 1000])
def test_large_tiles_decode_on_threads_into_memory_or_a_file(memory_limit):
    values = np.random.default_rng(0).random((12, 100, 1000))
    held = [(T2, days(*range(100 * n, 100 * n + 100)), own) for n, own in enumerate(values)]
    seen = []
    result = result_of(
        held,
        {"h4": cells(np.zeros(1000), np.arange(1000))},
        memory_limit=memory_limit,
        progress=lambda *counts: seen.append(counts),
    )
    (series,) = result.series()
    assert series.values.tobytes() == values.tobytes()
    assert isinstance(series.read(0, 1).base.base, mmap.mmap) == bool(memory_limit)
    assert seen[-1] == (1200, 1200)


def test_downloaded_messages_come_in_key_order(tmp_path):
    def messages(rows, *texts):
        lengths = np.array(list(map(len, texts))).tobytes()
        body = b"".join(texts)
        return (
            frame_head(Messages("orca", "h4", np.array(rows).tobytes(), lengths), len(body)) + body
        )

    site_result = site_frames("orca", [(T2, days(0, 1, 2), np.zeros((3, 2)))])[0]
    stale = messages([0, 1], b"replaced")
    frames = [
        site_result,
        stale,
        site_result,
        messages([1, 2], b"bb", b"ccc"),
        messages([0, 1], b"a"),
    ]
    answer = b"".join([*frames, frame_head(End(["orca"]))])
    assert download_bytes(io.BytesIO(answer), None).messages() == [b"a", b"bb", b"ccc"]
    path = tmp_path / "out.grib"
    written = download_file(io.BytesIO(answer), path, path, None)
    assert (path.read_bytes(), written.fields, written.bytes) == (b"abbccc", 3, 6)
