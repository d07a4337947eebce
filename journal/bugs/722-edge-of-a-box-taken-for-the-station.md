# The edge of a box was taken for the station

**Status.** Fixed.

**Found by** a model testing the clients.

**How it showed.** A table with `site_lat`, `site_lon`, `lat_south` and `lon_west` put Paris at 48.5°S, 2°W. Places are never to be guessed.

**Cause.** The fix of [305](305-station-table-misread.md) ranks a title that has only a side beside its name above one with any other word.

**Fix.** Such a title, or one with `gps`, no longer outranks another that names the coordinate, and the table is refused with both names. A title that speaks of an error or an accuracy is no coordinate at all, so `y` and `x` are read beside `lat_error` again.

**Cost.** A table with `Latitude North` and another column such as `lat_rounded` is refused until one is renamed.

**Tests.** `test_doubtful_station_files_are_refused_by_line` and `test_spreadsheet_forms_read_like_a_clean_file` in `tests/client/test_features.py`.
