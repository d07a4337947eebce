from cubelake import grib
from cubelake.demo.archive import Archive, Year


def test_the_full_archive_is_eight_daily_series_in_equal_shares():
    archive = Archive()
    assert archive.fields == 8 * 10_957
    assert archive.request()["date"] == "19900101/to/20191231"
    shares = archive.shares(["a", "b", "c"])
    assert [len(files) for files in shares.values()] == [20, 20, 20]
    assert [file for files in shares.values() for file in files] == archive.files()


def test_a_cadence_runs_on_from_file_to_file(tmp_path):
    archive = Archive(nside=2, years=2, every=100, params=("2t", "msl"))
    assert archive.request(Year("icon", 1991))["date"] == "19910205/to/19911202/by/100"
    paths = [archive.write(Year("icon", year), tmp_path) for year in (1990, 1991)]
    bases = [grib.describe(field).base for path in paths for field in grib.scan(path)]
    assert bases == [bases[0] + n // 2 * 100 * 86400 for n in range(16)]
