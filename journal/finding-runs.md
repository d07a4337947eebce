# Finding and citing runs

## The problem

In a trial as a new user, "rain", "hourly" and "2090" found nothing, a regional run showed no extent, and ingest dropped a file's licence. No catalogue tool could list the lake.

## Where credits live

| Option | Verdict |
| --- | --- |
| In each field, as a NetCDF variable's names are | A file that is sent again would get `Conflict`, and a licence could never be corrected |
| In the variable | A CMIP licence has 800 characters, and would travel with every series |
| Fetched by the client when it writes a file | `to_xarray` would need the lake, and fail or go without once that is away |
| **In the run's record, and from there in an answer's last frame** | Chosen. Records already reach every site. A request makes one more lookup for each run |

The latest text of each credit counts. A file's attributes have the time 0, so they never outrank what a writer said, in whatever order sites hear of them.

## Extents

A summary has only the names of grids, and is sent every two seconds while a run grows. So a gateway asks a grid's site for its box once, when it first lists it. The box comes from 100,003 cells spread over the grid.
An unstructured grid would need its grid file, and counts as the globe.

## Assets

xpystac and intake-esm send no token with an asset, so it must be a [Zarr address](zarr.md#the-address). That carries a digest of the layout, so listing a run opens its view.
An address without a digest would be free to list. But two workers could then lay it out differently after an expiry, and give a chunk under the wrong dates. So a page has at most 100 runs.

The real clients showed three faults that a mock would not have:

- fsspec takes a file's length from a first call, and cuts the second answer to it. Addresses differ in length from call to call, so the catalogue is sent in chunks, without a length.
- intake-esm cannot join two rows that name one store, since it makes each row's other variables coordinates.
- A row with a list of variables, its documented cure, fails in 2025.12.12 when the rows are inline. So an address may end in `.NAME`, and then shows one variable.

The tests install those clients without their dependencies, which takes 135 MB. Plain intake's YAML is not served.
