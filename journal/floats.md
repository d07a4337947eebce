# IEEE floats and restated fields as cubes

## The problem

CDO writes IEEE packing from NetCDF. Only ecCodes decoded it, a whole field at a time, so a point in 3,000 sealed fields took 425 times as long as in simple packing.

## What was built

A float32 is a 32-bit integer in simple packing, with a mark that says not to scale it. So the byte index, records, cubes, merging and restoring needed no change, and the
same point now takes 6.0 ms against 6.2. Widening gives ecCodes' bits for both zeros, infinities and NaNs with payloads.

I expected to need a map of the bits that keeps their order. On 300 cubes each of GFS wind and temperature, AIFS temperature, and their anomalies, it changed the size by under 0.01 bit a value
(7.0 to 27.9 bits). Within one sign the raw bits are as smooth, and across zero the exponent jumps either way. So there is none.

| Question | Choice |
| --- | --- |
| A float64 | Two cells, its high word and its low, which a node joins after cutting. They compress little, and one node cuts all of an area. With a bitmap, cells no longer match bits, so that stays with ecCodes. |
| Older nodes | They would call the new index damaged, so it is written only from format 3 on. Copies from before are sealed whole, and become cubes when their stripe is next sealed from its messages. |
| Older clients | A tile with float32 rows has another encoding, and the gateway widens it for them. A special scale would have been less code, but an older client would have read wrong values without an error. |
| Area means | The quick sums need a bound on the values, which floats lack. They are summed from their values, and their block sums go unused. |

## Restated fields

JPEG 2000 and complex packing were restated in CCSDS, with an extra zero at the end that our own encoder does not write. So no such column came back from cubes.
For cubes they are now restated in simple packing, which always comes back. A stripe whose frames are over an eighth of it, as in JPEG 2000, still does not merge by copying.
