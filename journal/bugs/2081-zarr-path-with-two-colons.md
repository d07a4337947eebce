# 2081. Zarr path with two colons

**Status.** Open.

**Found by.** A model testing rights and libraries.

**How it showed.** Ingesting the store `tas::v2` saves the store `tas` instead. Saving to `run::2/out.zarr` fails, and leaves a `zarr.json` in the folder `run`.

**Cause.** By reading: `client/cf/opening.py`, `_open`, and `client/export/dataset.py`, `write_zarr`, give xarray a path and not a local store. zarr takes a path with `::` for a chain of URLs.

**Fix.** None has been tried.

**Tests.** `test_a_store_s_path_may_have_two_colons` in `tests/cf/test_values_of_real_files.py` is expected to fail.
