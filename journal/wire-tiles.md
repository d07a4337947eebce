# Values on the wire: packed integers, a row a field

## Problem

A full basin is 80 million values. As float64 that is 640 MB across a slow link, for values that
were stored in 16 bits or fewer. The limits we set were 1.1 times the float64 size for a point, and
1.1 times the packed size for a basin. At 125 cells and 12 bits, that leaves 18 bytes a field for
the scaling and the missing cells.

## Options

2,000 synthetic 16-bit fields (nside 64, eight variables, consecutive days), median of five discs of
cells, on one core of a shared AMD EPYC virtual machine. Bytes a field; zstd is level 1 over the
whole tile.

| Form | 1 cell | 4 cells | 125 cells | 1,000 cells |
| --- | --- | --- | --- | --- |
| float64 | **8.0** | 32.0 | 1,000 | 8,000 |
| float64, zstd | 3.3 | 12.5 | 361 | 2,624 |
| Integers at the stored width, 10 bytes of scaling (computed) | 12 | 18 | 260 | 2,010 |
| Integers less a base, at the width that is left | | **17.3** | **230** | **1,881** |
| The same, zstd | | 11.1 | 219 | 1,748 |

At 1,000 cells, zstd on float64 took 20 µs a field to compress and 8 µs to expand. That is more
than the extraction itself (about 9 µs), for a larger result than packed integers. Decoding a packed
row took 0.32 µs, no more than copying a row of float64 (0.39 µs).

## Decision

Plain float64 below 4 cells, and packed rows with an optional base from there on. From 4 cells even
the worst packed row is no larger than its floats. Gateways relay tiles without looking inside.

- The base saves less than hoped: 12% at 125 cells and 6% at 1,000. At nside 64 such a basin spans
  much of a field's range. It stays because a row uses it only when it comes out shorter.
- zstd on packed rows saves another 5 to 7% on basins, which is not worth a dependency. On a point
  it saves 59%. That may be worth a new encoding if point answers prove to be bound by the link.
- A mask alone breaks the limit. With one of 125 cells missing, a 12-bit row takes 10 + 16 + 186 =
  212 bytes against 206 allowed. So a few missing cells travel as a list, and many as a mask.
- R travels as float32 when that is exact, which saves 4 of the 18 bytes.
- The first byte names the encoding, so that a time-ordered copy can send its own blocks nearly as
  they are stored.

## Later: points as series

Points did prove to be bound by the link: three in ten 475 kB answers lost a packet. A value is
`X * 2^E + R`, with a new float32 R at each step, so sending X and R takes 6 bytes. But their sum is a
multiple of R's last bit, and one cell's values span far less than a float64 can. Encoding 4 sends 128
of them as offsets on that scale. A decimal scale fills all 53 bits, so the writer divides it out, and keeps
the result only if every bit comes back. It works from the floats alone, so one call in the site's
gateway serves every way of reading them.

| Synthetic series, nside 64 | Bytes a value |
| --- | --- |
| Rain; cloud | 1.9; 2.1 |
| Pressure; temperatures | 2.4; 2.6 |
| Winds | 3.1 |

A point over 87,656 fields now moves 155 kB between sites, where it moved 473. It takes 3 to 5 ns a
value to write, and as long to read. zstd on the floats gave 3.3 bytes. A field whose least value is small but not zero
has a finer last bit: cloud on a grid of 192 cells took 3.7 bytes, and humidity is likely to take more.

A warm point took 10 ms on a busy machine, and omfiles in-process 6.0 to 6.5 in alternating runs (9 on
one thread). Decoding tiles is 0.25 to 0.5 ms of that and the nodes' kernel 2.4. The rest is Python in
the gateways, the nodes and the client.
