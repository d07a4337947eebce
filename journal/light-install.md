# A light install

## The problem

Asking for one series took 1.2 GB and a C compiler, and `import cubelake.client` failed on Windows.

## What a plain install holds

| Library | MiB installed | Decision |
| --- | --- | --- |
| NumPy | 73 | Stays |
| pip and setuptools | 24 | Counted, since a user looks at the whole environment |
| pyarrow | 190 | Out, though it wrote CSV, which is what a pipe gets |
| SciPy; pandas; ecCodes | 143; 79; 174 | Extras |

The whole environment was 131 MiB, and 141 on the lowest versions. Even Shapely would leave little room.
As the source grew, that became 142.8 against a limit of 142. psutil (2.4 MiB) then moved to the servers' extra, since the client used it only to ask for the size of memory.
That gave 141. The script could then run on, and found that `ingest` no longer named the extra that it lacks.
That left under 1 MiB of room, so NumPy's floor rose from 2.0 to 2.1, whose wheel is 12 MiB smaller. This shrinks no usual install: it rules out the largest one.
Dropping Rich and Pygments would save as much for everyone, but its tables and progress bars would have to be written anew.

CSV is now written once, for every install, by orjson and NumPy. Each label is spelled once, and the pieces are
joined. Joining `bytes` was the first try, and took 105 to 155 ms for 87,656 rows, since `bytes.join` allocates
a buffer record for each piece. Joining `str` by 1,024 rows takes 89 ms, and 437 for 1.2 million. Arrow took 91
and 695 in the same busy minute. orjson refuses the last day of 9999, so such times go the slow way.

Dask has an extra of its own. xarray loads it whenever it is installed, which slows the first NetCDF file of every
command and worker.

## Without the kernel

| Option | Why not |
| --- | --- |
| The gateway sends floats to such clients | Up to four times the bytes, on the slowest link, and work for the gateway |
| Wheels for every platform | Cannot be built or tried here, and a git URL still needs a compiler |
| **A second reader in NumPy** | Each tile format is written twice |

Every test that decodes a tile runs both readers and compares bits, so a new format cannot forget one. A strip's
records have no index, so the reader walks all strips of all parts in step. An area's sum needed no second
version: all its rows are handed to the exact path that already took the hard ones.

A failed build is silent in a user's install, and an error in a checkout, where a stale library would mislead.

## Windows

Hiding `fcntl` and `select.poll` in a test finds imports, and not behaviour: a download renamed a file that was
still open. So the wheel was also run on conda-forge's Windows Python under Wine 8. Points, boxes, interpolation
and a reduction gave the same CSV bytes as on Linux, and downloads, `ls`, `status`, `step` and a subscription worked.

`selectors` in place of `select.poll` was tidier, and stopped the simulator, which replaces that very call.

## Lowest versions

Installing them found three that their makers had withdrawn (zarr 3.0.1, xxhash 3.4.0, prometheus-client 0.23.0),
and h5py 3.11, which cannot attach a dimension to a virtual dataset. The floors were raised.
Later, xarray 2025.1.2 refused arithmetic on a lazy view of cells, which has two indexes along one dimension. 2025.4 takes it, but fails with the newest Zarr, and 2025.6 cannot read back a file with steps. So the floor is 2025.7.1.
