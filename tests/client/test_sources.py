"""Compressed files, and folders that hold more than GRIB."""

import bz2
import gzip
import lzma
import sys
import zipfile

import pytest

from cubelake.client.write.sources import flatten
from cubelake.client.write.spool import Spool, chunks
from cubelake.client.write.survey import survey
from cubelake.errors import BadGrib
from cubelake.grib.messages.files import DECOMPRESSORS
from tests import gribs

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

PACKERS = {".gz": gzip, ".bz2": bz2, ".xz": lzma, ".zst": zstd}
MESSAGES = [gribs.message({"step": step}) for step in (0, 6)]


def sent(source):
    return b"".join(chunks([kept for _, kept in survey(flatten(source), {}, Spool())]))


def compressed(folder, suffix):
    """A member for each message, as `cat` and parallel compressors leave them."""
    path = folder / f"t2m.grib2{suffix}"
    path.write_bytes(b"".join(map(PACKERS[suffix.lower()].compress, MESSAGES)))
    return path


@pytest.mark.parametrize("suffix", [".gz", ".bz2", ".xz", ".zst", ".GZ"])
def test_a_compressed_file_gives_its_messages(tmp_path, suffix, monkeypatch):
    assert sent(compressed(tmp_path, suffix)) == sent(tmp_path) == b"".join(MESSAGES)
    monkeypatch.setattr("cubelake.grib.messages.files.READ_BYTES", 7)
    assert sent(tmp_path) == b"".join(MESSAGES)


def test_zstd_may_have_a_long_window(tmp_path):
    packer = zstd.ZstdCompressor(options={zstd.CompressionParameter.window_log: 28})
    (tmp_path / "t2m.grib2.zst").write_bytes(packer.compress(MESSAGES[0]) + packer.flush())
    assert sent(tmp_path) == MESSAGES[0]


@pytest.mark.parametrize("suffix", DECOMPRESSORS)
def test_a_cut_or_misnamed_one_is_refused_by_name(tmp_path, suffix):
    path = compressed(tmp_path, suffix)
    content = path.read_bytes()
    for damaged in (content[:-9], MESSAGES[0]):
        path.write_bytes(damaged)
        with pytest.raises(BadGrib, match=f"{path.name} cannot be decompressed"):
            sent(path)
    with pytest.raises(BadGrib, match=rf"named \*{suffix}"):
        sent(content)


@pytest.mark.parametrize("suffix", DECOMPRESSORS)
def test_damage_at_the_start_of_a_later_member_is_not_taken_for_the_end(tmp_path, suffix):
    path = compressed(tmp_path, suffix)
    content = bytearray(path.read_bytes())
    content[content.rindex(content[:3])] ^= 1
    path.write_bytes(content)
    with pytest.raises(BadGrib, match="cannot be decompressed"):
        sent(path)


def test_notes_in_a_folder_are_left_out_and_named(tmp_path, caplog):
    for name in ("README", "readme.md", "MD5SUMS", "fetch.py"):
        (tmp_path / name).write_text("These GRIB files are from 2020.\n")
    (tmp_path / "a.grib").write_bytes(MESSAGES[0])
    (tmp_path / "saved by a browser.txt").write_bytes(MESSAGES[1])
    assert sent(tmp_path) == b"".join(MESSAGES)
    assert caplog.text.count("left out") == 4
    with pytest.raises(BadGrib, match="README: not GRIB"):
        sent(tmp_path / "README")
    (tmp_path / "b.grib").write_text("<html>Not found</html>")
    with pytest.raises(BadGrib, match="failed download"):
        sent(tmp_path)


def zipped(folder, files):
    with zipfile.ZipFile(folder / "download.zip", "w", zipfile.ZIP_DEFLATED) as archive:
        for name, content in files.items():
            archive.writestr(name, content)
    return folder / "download.zip"


def test_a_zip_archive_is_read_as_a_folder_is(tmp_path, caplog):
    files = {"data.grib": MESSAGES[0], "more/": b"", "more/data_1.grib": MESSAGES[1]}
    files |= {"provenance.json": "{}", "__MACOSX/._data.grib": bytes(40)}
    assert sent(zipped(tmp_path, files)) == sent(tmp_path) == b"".join(MESSAGES)
    assert "left out provenance.json" in caplog.text


@pytest.mark.parametrize(
    ("files", "cause"),
    [
        ({"a.grib": MESSAGES[0], "b.nc": b"CDF\x01" + bytes(99)}, "zip/b.nc: .* but NetCDF"),
        ({"a.grib": MESSAGES[0][:-9], "b.grib": MESSAGES[1]}, "zip/a.grib: .* is cut"),
        ({"README": "Nothing matched."}, "holds no GRIB file"),
    ],
)
def test_a_zip_archive_with_anything_else_is_refused_by_name(tmp_path, files, cause):
    with pytest.raises(BadGrib, match=cause):
        sent(zipped(tmp_path, files))


def test_a_cut_or_damaged_zip_archive_is_refused(tmp_path):
    path = zipped(tmp_path, {"a.grib": MESSAGES[0]})
    content = path.read_bytes()
    for damaged in (content[:-30], content[:60] + b"\x55\xaa" + content[62:]):
        path.write_bytes(damaged)
        with pytest.raises(BadGrib, match="cannot be read as a zip archive"):
            sent(path)
