# 1602. Three messages about NetCDF files name the wrong cause, or none

**Status.** Fixed. Nothing was lost, and no answer was wrong.

**Found by.** A model that [tried odd files](../breaking-native-reads.md) on real processes. The first two are the same at c58878a0, where the third was not tried.

| Input | What the user sees | What would help |
| --- | --- | --- |
| A time axis of length 0 | "it has no numbers that a latitude and a longitude place", with advice to give `--grid` | Saying that the file has no times |
| 5,000 hourly times, as float32 days from day 4,000 on | The file is saved with its times as they are, which are seconds off the hour. `date=all,time=all` then gets `TooLarge`, for 18 million times by the inferred schedule, with advice to `declare` | Saying at ingest that float32 cannot hold these times |
| A scratch file that cannot grow, as under `ulimit -f 2000` | "[Errno 27] File too large". Nothing is saved | Naming the scratch folder, and `TMPDIR` |

**Fix.** The errors name the empty dimension and the scratch folder. Times in float32 are taken for the round times that they stand for.

**Cost.** Fields that an earlier release saved seconds off the hour have other keys than the same file's now.

**Tests.** `test_float32_hours_are_whole_hours`, `test_an_empty_time_axis_is_named` and `test_a_full_scratch_folder_is_named` in `tests/cf/test_ordinary_files.py`.
