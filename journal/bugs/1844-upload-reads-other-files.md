# Ingesting NetCDF or Zarr uploads another local file

**Status.** Fixed.

**Found by.** A model testing rights and libraries.

**How it showed.** HDF5's external storage, external links and virtual datasets, and a symbolic link among a store's chunks, each put another file's bytes in the lake.

**Cause.** netCDF4 and Zarr follow these, and netCDF4 cannot tell of them.

**Fix.** h5py looks at a file first, a grid file too. A store's symbolic links must stay inside it. A link that the user names, or that lies in a plain folder of files, counts as given.

**Cost.** The extra `xarray` needs h5py. Such files must be opened with xarray to be ingested.

**Tests.** `tests/cf/test_links.py`.
