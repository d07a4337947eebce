# 2081. Zarr path with two colons

**Status.** Fixed.

**Found by.** A model testing rights and libraries.

**How it showed.** Ingesting the store `tas::v2` saves the store `tas` instead. Saving to `run::2/out.zarr` fails, and leaves a `zarr.json` in the folder `run`.

**Cause.** `client/cf/opening.py`, `_open`, and `client/export/dataset.py`, `write_zarr`, give xarray a path and not a local store. zarr takes a path with `::` for a chain of URLs.

**Fix.** zarr is given a `LocalStore`, for reading and for writing.

**Cost.** None.

**Tests.** `tests/cf/test_values.py` and `tests/cf/test_places.py`.
