import bz2
import gzip
import io
import os
import tarfile

import eccodes
import numpy as np
import pytest

from cubelake.errors import BadGrib
from cubelake.grib import Splitter, decode, describe, locate, scan
from tests import gribs

ONE, TWO = gribs.message(edition=1, missing=0.2), gribs.message(edition=2, seed=1)


def split(content, chunk=None):
    splitter, found = Splitter(), []
    for start in range(0, len(content), chunk or len(content) or 1):
        found += splitter.feed(content[start : start + (chunk or len(content))])
    splitter.finish()
    return [bytes(message) for message in found]


@pytest.mark.parametrize("chunk", [1, 2, 3, 7, 15, 16, 17, 500, None])
def test_any_chunking_gives_the_same_messages(chunk):
    content = b"****0000077771****\n" + ONE + bytes(50) + gribs.bulletin(TWO) + TWO + ONE
    assert split(content, chunk) == [ONE, TWO, TWO, ONE]


@pytest.mark.parametrize("order", ["little", "big"])
@pytest.mark.parametrize("width", [4, 8])
def test_fortran_record_markers_are_skipped(order, width):
    def record(message):
        return len(message).to_bytes(width, order) + message + len(message).to_bytes(width, order)

    for padding in map(bytes, range(300)):
        assert split(record(ONE + padding) + record(TWO + padding)) == [ONE, TWO]


@pytest.mark.parametrize("chunk", [7, None])
@pytest.mark.parametrize(
    ("stray", "cause"),
    [
        (b'<?xml version="1.0"?><Error>Busy</Error>', "HTML or XML"),
        (b'{"error": "too many requests"}', "too many requests"),
        (b"404\n", "404"),
        (b"No GRIB file here\n", "No GRIB file"),
        (bz2.compress(TWO), "bzip2"),
        (bytes(9000) + b"Bad Gateway" + bytes(9000), "Bad Gateway"),
    ],
    ids=["xml", "json", "status", "text", "bzip2", "within padding"],
)
def test_what_may_stand_for_a_message_is_refused_by_its_offset(stray, cause, chunk):
    for before, after in (ONE, TWO), (ONE, b""), (b"", TWO):
        with pytest.raises(BadGrib, match=f"at byte {len(before)}: .*{cause}"):
            split(before + stray + after, chunk)


@pytest.mark.parametrize("place", range(3))
def test_room_that_a_download_never_filled_is_no_padding(place):
    parts = [ONE, TWO]
    parts.insert(place, bytes(50_000))
    with pytest.raises(BadGrib, match="too many for padding"):
        split(b"".join(parts), 999)


@pytest.mark.parametrize(
    ("before", "last"),
    [
        (
            b"\r\n--3d6b6a41\r\nContent-type: application/octet-stream\r\n"
            b"Content-Range: bytes 0-999/99999\r\n\r\n",
            b"\r\n--3d6b6a41--\r\n",
        ),
        (b"123 \r\r\nYTPA85 KWBC 010000\r\r\n\x1e", b""),
    ],
    ids=["byte ranges", "NOAAPORT"],
)
def test_the_framing_of_a_transfer_is_skipped(before, last):
    assert split(before + ONE + before + TWO + last) == [ONE, TWO]


def tar(files, kind=tarfile.PAX_FORMAT):
    with tarfile.open(fileobj=(content := io.BytesIO()), mode="w", format=kind) as archive:
        for name, own in files.items():
            member = tarfile.TarInfo(name)
            if isinstance(own, str):
                member.type, member.linkname = tarfile.SYMTYPE, own
                archive.addfile(member)
            else:
                member.size = len(own)
                archive.addfile(member, io.BytesIO(own))
    return content.getvalue()


@pytest.mark.parametrize("chunk", [1, 511, 513, None])
@pytest.mark.parametrize("kind", [tarfile.PAX_FORMAT, tarfile.GNU_FORMAT])
def test_a_tar_gives_its_messages_and_tells_of_its_notes(kind, chunk, caplog):
    files = {"./a.grib": ONE, "._a.grib": b"\0\5\26\7", "README": b"Hello", "b" * 200: TWO + ONE}
    files |= {"long/" * 30 + "notes.txt": b"Hello", "latest": "a.grib", "sub/b": "../" + "b" * 200}
    assert split(tar({"../a.grib": ONE}, kind), chunk) == [ONE]
    assert split(content := tar(files, kind), chunk) == [ONE, TWO, ONE]
    assert [content[at : at + length] for at, length, _ in locate(content)] == [ONE, TWO, ONE]
    assert "left out README" in caplog.text


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (tar({"a.grib.bz2": bz2.compress(ONE), "b.grib": TWO}), "bzip2"),
        (tar({"a.grib": ONE, "b.grib.gz": gzip.compress(TWO)}), "gzip"),
        (tar({"a.grib": ONE, "b.grib": b""}), "b.grib: empty"),
        (tar({"a.grib": ONE, "b.grib": bytes(len(TWO))}), "b.grib: not GRIB"),
        (tar({"a.grib": ONE, "b.grib": "/scratch/b.grib"}), "b.grib is a link"),
        (tar({"a.grib": ONE, "b.txt": TWO}), "b.txt holds GRIB"),
        (tar({"a.grib": ONE + TWO})[: 512 + len(ONE)], "cut short"),
    ],
    ids=["bzip2", "gzip", "empty", "zeros", "link", "misnamed", "cut"],
)
def test_no_member_of_a_tar_is_lost(content, cause):
    with pytest.raises(BadGrib, match=cause):
        split(content)


def test_a_reused_buffer_does_not_change_earlier_messages():
    buffer = bytearray(TWO)
    [message] = Splitter().feed(buffer)
    buffer[:] = bytes(len(buffer))
    assert message == TWO


def test_whole_messages_are_views_of_the_chunk():
    content = ONE + TWO
    assert all(message.obj is content for message in Splitter().feed(content))


def test_locate_gives_offsets_in_the_file(tmp_path):
    content = (gribs.bulletin(ONE) + bytes(30_000) + TWO) * 180  # more than one read
    (tmp_path / "a").write_bytes(content)
    spans = [content[at : at + length] for at, length, _ in locate(tmp_path / "a")]
    assert spans == list(scan(tmp_path / "a")) == [ONE, TWO] * 180


def test_a_pipe_is_read():
    reader, writer = os.pipe()
    os.write(writer, ONE + TWO)
    os.close(writer)
    assert list(scan(f"/dev/fd/{reader}")) == [ONE, TWO]
    os.close(reader)


@pytest.mark.parametrize("cells", [(2100, 2100), (3000, 3000)], ids=["over 8 MB", "over 16 MB"])
def test_large_grib1_lengths(cells):
    values = np.arange(cells[0] * cells[1]) % 1000.0
    values[5] = np.nan
    large = gribs.message({"Ni": cells[0], "Nj": cells[1]}, edition=1, values=values)
    assert split(large + TWO, 1 << 16) == [large, TWO]
    assert describe(large).packing.count == len(values) - 1


@pytest.mark.parametrize("repeat_from", [2, 3, 4])
@pytest.mark.parametrize("reuse_bitmap", [False, True])
def test_multi_field_messages_come_apart_as_in_eccodes(tmp_path, repeat_from, reuse_bitmap):
    values = np.where(np.arange(496) % 3, 1.0 * np.arange(496), np.nan)
    fields = [gribs.message({"step": step}, values=values + step) for step in (0, 6, 12)]
    path = tmp_path / "multi"
    path.write_bytes(gribs.multi_field(fields, repeat_from=repeat_from, reuse_bitmap=reuse_bitmap))
    eccodes.codes_grib_multi_support_on()
    try:
        with path.open("rb") as file:
            handles = list(iter(lambda: eccodes.codes_grib_new_from_file(file), None))
            eccodes.codes_grib_multi_support_reset_file(file)
    finally:
        eccodes.codes_grib_multi_support_off()
    assert list(scan(path)) == fields == [eccodes.codes_get_message(h) for h in handles]


@pytest.mark.parametrize("read", [decode, describe])
def test_a_multi_field_message_is_never_taken_for_its_first_field(read):
    with pytest.raises(BadGrib, match="holds 2 fields"):
        read(gribs.multi_field([TWO, TWO]))


@pytest.mark.parametrize("message", [ONE, TWO], ids=["grib1", "grib2"])
def test_a_cut_anywhere_is_refused(message):
    for kept in range(1, len(message)):
        for before in b"", TWO:
            with pytest.raises(BadGrib, match=f"at byte {len(before)}: the message is cut"):
                split(before + message[:kept])


@pytest.mark.parametrize("message", [ONE, TWO], ids=["grib1", "grib2"])
@pytest.mark.parametrize("chunk", [5, None])
def test_a_damaged_frame_is_never_skipped(message, chunk):
    frame = [*range(4), 6 if message is ONE else 15, 7, 10 if message is ONE else 19, -1, -4]
    for at in frame:
        damaged = bytearray(message)
        damaged[at] ^= 0x24
        for content in TWO + damaged + ONE, TWO + damaged, damaged + ONE:
            with pytest.raises(BadGrib):
                split(bytes(content), chunk)


def test_a_cut_message_before_a_whole_one_is_refused():
    with pytest.raises(BadGrib, match="7777"):
        split(TWO[:500] + TWO + TWO)
    with pytest.raises(BadGrib, match="start is damaged"):
        split(TWO[500:] + TWO)


@pytest.mark.parametrize("start", [b"", bytes(500), b"\xff" * 500, b"text " * 100, TWO[-900:-400]])
def test_a_last_message_without_its_start_is_refused_with_the_place_to_cut(start):
    content = ONE + start + TWO[500:]
    with pytest.raises(BadGrib, match=f"start is damaged.*`head -c {len(ONE)}`"):
        list(scan(content))
    assert list(scan(content[: len(ONE)])) == [ONE]


def test_a_reused_bitmap_needs_an_earlier_one():
    with pytest.raises(BadGrib, match="previous bitmap"):
        split(gribs.multi_field([TWO, TWO], reuse_bitmap=True))


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (b"", "empty"),
        (b"lat,lon\n1,2\n" * 9, "not GRIB"),
        (gzip.compress(TWO, 0), "gzip"),
        (b"CDF\x01" + bytes(99), "NetCDF"),
        (b"\x89HDF\r\n\x1a\n" + bytes(99), "NetCDF-4"),
        (b"<!DOCTYPE html><title>No GRIB here</title>", "HTML"),
        (b"GRIB\0\0\0\x03" + bytes(99), "edition 3"),
    ],
)
def test_errors_name_the_file_and_the_cause(tmp_path, content, cause):
    (tmp_path / "data.grib").write_bytes(content)
    with pytest.raises(BadGrib, match=rf"data\.grib: .*{cause}"):
        list(scan(tmp_path / "data.grib"))


def test_a_message_past_the_limit_is_refused_at_its_first_bytes():
    with pytest.raises(BadGrib, match="limit is 2 GiB"):
        Splitter().feed(b"GRIB\0\0\0\x02" + (2**31 + 1).to_bytes(8, "big"))


@pytest.mark.parametrize("place", range(3))
def test_a_zeroed_message_is_no_padding(place):
    parts = [ONE, TWO]
    parts.insert(place, bytes(179))
    with pytest.raises(BadGrib, match="179 zeros before byte"):
        split(b"".join(parts), 999)


@pytest.mark.parametrize("block", [120, 512, 2000, 4096, 10240])
def test_messages_and_files_may_be_padded_to_a_block(block):
    def padded(content):
        return content + bytes(-len(content) % block)

    assert split(padded(ONE) + padded(TWO)) == split(padded(ONE + TWO)) == [ONE, TWO]


@pytest.mark.parametrize("record", [347, 1234, 5001])
@pytest.mark.parametrize("count", [1, 2, 5])
def test_records_may_have_any_length(record, count):
    sent = [ONE, TWO, TWO, ONE, ONE][:count]
    assert split(b"".join(own + bytes(-len(own) % record) for own in sent)) == sent


def test_a_zeroed_message_that_ends_at_a_round_length_is_no_padding():
    with pytest.raises(BadGrib):
        split(ONE + bytes(4096 - len(ONE)) + TWO)
