# How the client turns frames into arrays

## The problem

The wait that counts ends when the values are arrays in the client. A point series has 80,000
values and a basin 80 million, so the client can afford neither Python work per field nor spare
copies.

## What was measured

A child process replayed a canned answer over loopback: three sites, eight series, 80,016 fields,
with the kernel's own tiles cut from one 16-bit field. Only the client's work is in these figures.
They are medians of 300 calls for points, 15 for the small basin and 3 to 5 for the full one, on a
shared 32-vCPU AMD EPYC VM with a load of 7 to 9, so differences under about 25% mean nothing. The
script was a throw-away.

| Answer | `extract()` | Client CPU | Then every `series.values` |
| --- | --- | --- | --- |
| Point, 12 tiles | 0.7 ms | 0.6 ms | 0.4 ms |
| Point, 81 tiles | 1.5 ms | 1.4 ms | 0.5 ms |
| 125 cells, 19 MB (8 threads) | 17 ms | 32 ms | 13 ms |
| 1,000 cells, 151 MB (4 threads) | 84 ms | 158 ms | 36 ms |

A frame costs about 12 µs, so a point answer should come in few tiles.

## Decisions

**One matrix for each site and grid, filled in place.** A Share gives its size before any value
arrives, and a replaced or withdrawn Share is dropped by dropping its matrices. The price is one copy
when a series that spans sites is asked for as one array. One matrix for the whole answer would save
it, but could not be sized until the slowest site had answered.

**Small tiles are decoded on the calling thread.** The first guess handed over every tile from
64 kB, and a point series in 64 kB tiles took 3.5 ms. With the limit at 256 kB it takes 0.7 ms.

**Four threads.** The full basin took 93, 77, 84 and 100 ms with 1, 2, 4 and 8 decoding threads:
reading the socket is the limit, and threads were expected to matter more. They do matter for joining
sites' rows, which took 149, 65, 36 and 65 ms.

**Huge pages, as NumPy already asks for them.** With that request turned off, the full basin cost
556 ms of CPU instead of 192 ms. No allocator of our own was needed.

**Series are joined by slices.** The first version sorted all rows by time and gathered them, which
cost 4 to 7 ms for a point series and 148 ms for a basin, more than receiving them. Pieces nearly
always follow one another in time, so that case now concatenates slices. Sorting remains for
interleaved streams.

**An answer too large for memory is a mapped temporary file.** The same code then serves every size,
and a withdrawn site still costs nothing. Handing rows to the caller as they arrive was rejected,
because they can be withdrawn until the closing frame. The file costs time: 364 ms and 2.9 s of CPU
for the full basin with 8 threads. Saving that 640 MB answer raised the process's own memory by 78 MB
for NetCDF, 130 MB for Zarr, 40 MB for Parquet and 9 MB for JSON.

**A quiet gateway is asked whether it lives.** One timeout cannot both leave a paused gateway soon
and wait for a long commit or a long poll. After 2 s of quiet the client sends a health check on a
new connection, and keeps waiting while those are answered.

## Later: one matrix for all sites

In the main job every series spans sites, so that copy was made for the whole answer. A gateway now
sends all Shares of a large answer first, and the client lays out one matrix in which each series is
end to end. Small answers, and a Share that replaces another, still get a matrix of their own.
