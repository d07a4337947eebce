# 3004. Values were put in other places

**Status.** Fixed.

**Found by.** A model testing files, rights and the web page.

**How it showed.** A part of a HEALPix level was spread over the globe. Rotated axes were taken for true degrees, and `degrees_west` for east.

**Cause.** The level was inferred from the size, and axes were known by their names or units alone.

**Fix.** A `healpix_index` places the cells. `rlat` and `rlon` are rotated, and other axes under a rotated pole need standard names. South and west change the sign.

**Cost.** A file whose rotated or HEALPix mapping has outlived a regridding is refused until that is corrected.

**Tests.** `tests/cf/test_evidence_of_grids.py`.
