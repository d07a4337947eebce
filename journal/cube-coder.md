# The cube coder, and coding CCSDS again

## The problem

At 10+3, disk of 1.3 bytes a byte allows a sealed form no larger than the messages. Tables and block
sums take about 5%, so cubes may take 0.95 of the CCSDS data. A prototype of cubes took 0.80 to 0.92
on smooth fields, but up to 1.06 on rain, cloud and snow. It had only 16 bits, no bitmaps and only AVX-512.
A 1,000-cell basin of 87,656 steps is about 120,000 cubes and may take 150 ms in all, so decoding one
should take well under a microsecond. [docs/cubes.md](../docs/cubes.md) has the format that came of this.

Times are from one thread of a busy 32-vCPU Zen 5 at 3.1 GHz, where the same run varies twofold.
So variants were loaded into one process and run in turn, 41 times each, and the lower quartile is given.
Times from different tables cannot be compared.

## Sizes

Cubes are 8 by 4 cells. The ratio is to the smaller of two CCSDS codings, by rows and in nested
order, which is stricter than the prototype's own comparison with nested order alone.
The first eleven fields have one step, so nearby tiles stand in for steps. In the last column, each
step of a cube is a tile from a random place and time, which is the worst case for a run.

| Field | Bits | CCSDS bits a value | Cubes | With unrelated steps |
| --- | --- | --- | --- | --- |
| N512 temperature | 16 | 8.57 | 0.944 | 0.951 |
| DMI 2 m temperature | 16 | 10.38 | 0.887 | 0.906 |
| COSMO precipitation | 16 | 3.65 | 0.871 | 0.897 |
| IFS precipitation rate | 16 | 5.36 | 0.904 | 0.925 |
| AIFS temperature | 12 | 4.71 | 0.864 | 0.905 |
| GDAS height | 12 | 2.43 | 0.831 | 0.968 |
| IFS cloud cover | 8 | 4.21 | 0.910 | 0.933 |
| IFS snow albedo | 8 | 0.90 | 0.849 | 0.985 |
| IFS snow density | 16 | 2.24 | 0.746 | 0.801 |
| IFS snow depth | 16 | 1.47 | 0.753 | 0.854 |
| IFS precipitation type | 16 | 7.29 | 0.137 | 0.177 |
| ERA5 hourly 2 m temperature, own scales | 16 | 12.97 | 0.605 | 0.757 |
| The same on a global scale | 16 | 9.66 | 0.746 | 0.925 |
| Every 6 hours | 16 | 9.60 | 0.869 | 0.924 |
| Every 23 hours | 16 | 9.59 | 0.872 | 0.926 |
| ERA5 members, 3 degrees, z500 | 16 | 10.87 | 0.757 | 0.981 |
| ERA5 members, 3 degrees, t500 | 16 | 11.82 | 0.882 | 1.023 |
| All, with as many values of each | | | 0.779 | 0.871 |

Five fields miss 0.95 with unrelated steps. Each step's first value then costs its full width, which is
about 0.4 bits a value at 12 bits. Tiles of 4 by 8 cells are within 0.005 on smooth fields and precipitation totals, and
0.01 to 0.05 worse on the IFS surface fields. Wave height with a land mask takes 0.67 of its message, bitmap included. Made-up noise is
stored plain, at 0.99. No real 24-bit or IEEE series was at hand. The hourly series with 8 random bits
added takes 15.2 bits a value, and as float32 with 6 random bits, 13.2.

Sealed by the product, with block sums, notes, heads and checksums, the same fields take [1.07 bytes a byte as 10+3](../docs/performance.md#disk), or 1.13 without precipitation type.
The worst are cloud cover and snow albedo at 1.31 and 1.30, where a million cells give runs of only 500 bytes. In the pieces of true size none is over 1.3, so I changed nothing.

## What made it small

Options were first compared in a NumPy model of the code lengths, on 250 cubes of each field.
The mean is of the 17 ratios.

| Model | Mean | Snow albedo | Snow depth | Every 23 hours | Kept |
| --- | --- | --- | --- | --- | --- |
| The prototype's predictors, and a shift for unused low bits | 0.859 | 1.100 | 0.992 | 0.909 | The shift |
| Slopes along the tile's edges | 0.848 | 1.100 | 0.992 | 0.894 | Yes |
| That, with a one-bit code for zero in some steps | 0.817 | 1.019 | 0.853 | 0.894 | Yes |
| or more low bits for edge cells | 0.844 | 1.091 | 0.982 | 0.890 | No |
| or low bits adjusted for each cell | 0.836 | 1.092 | 0.974 | 0.864 | Yes |
| or low bits that adapt to the neighbours' residuals, at best | 0.835 | 1.060 | 0.954 | 0.893 | No |

- I expected adaptive low bits, as in lossless image coding, to be the large gain. They gave 1.5%, and
  would make each cell wait for the last one. The code for zero gave more for less.
- Subtracting the last step's residual gains 0.036 in the mean, and 0.15 on hourly data. Subtracting
  each cell's mean gained 0.001 more, and was dropped.
- Predicting from the west alone gained 0.008, mostly on snow and cloud. Four predictors with second differences
  inside the tile gained 0.002 to 0.005 each, and were dropped.
- In the real coder, leaving out the median predictor cost 0.0001, so it went. Leaving out any other cost
  0.0006 to 0.006. Leaving out the cells' adjustments cost 0.006, and 0.02 on the series, so they stayed.
- Comparing predictors on every third cell cost 0.0007.
- The shift first covered only low bits that were zero. ERA5's own scales have other constant bits
  in each step, and taking them from the anchor went from 0.82 to 0.61. Precipitation type lost 0.02.

## What made it quick

One source serves AVX-512, AVX2 and portable C, with 32-bit lanes for every width. A 16-bit path could
halve the arithmetic, but would double the variants, and AVX2 has no variable 16-bit shift. A lane is a
step, so a prediction is a few instructions for 16 steps. Unary codes have a stream of their own, which
one compress instruction turns into positions, 64 bits at a time.

The roofline: 64 vectors of about 40 instructions at four a cycle, and 300 cycles for the head and the
unary codes, are 0.3 µs a cube. The first version took over twice that. Its profile showed long chains of
dependent instructions, on cores that other work shared.

| Nanoseconds to decode DMI's cube, in pairs that ran together | Before | After |
| --- | --- | --- |
| Finding all fields in one pass and reading them in another | 1,066 | 956 |
| No escape codes, and prediction unrolled for full tiles | 530 | 355 |

The first version gave large quotients exponential escape codes, so each field had its own width, and each
vector needed a running sum to find its fields. I had assumed that spikes needed this. They do not: low bits that come from a
mean of 31 codes bound every quotient, and at most one more bit keeps it under 30. Without escapes,
all cells of one adjustment share a layout, the two passes became one again, and no field grew by more than 0.001.
Sparse steps still need the running sum, so a cube has them only if they save 128 bits.

| Nanoseconds a cube | DMI | Rain rate | Snow depth | Hourly | Noise | 24 bits |
| --- | --- | --- | --- | --- | --- | --- |
| Decoding: prototype, with its checksum and 16-bit output | 820 | 902 | 514 | 760 | 774 | |
| AVX-512 | 557 | 658 | 346 | 645 | 250 | 669 |
| AVX2 | 989 | 1,155 | 500 | 1,108 | 360 | 1,164 |
| Portable | 4,381 | 6,819 | 2,567 | 4,226 | 892 | 4,451 |
| Decoding up to one cell, on average: AVX-512 | 323 | 392 | 195 | 381 | 150 | 406 |
| Coding: prototype | 1,713 | 1,914 | 1,378 | 1,701 | 1,612 | |
| AVX-512 | 2,947 | 3,055 | 1,208 | 2,877 | 2,293 | 3,510 |
| AVX2 | 4,014 | 4,485 | 1,728 | 4,341 | 3,394 | 4,718 |
| Portable | 11,944 | 13,717 | 4,958 | 12,857 | 10,472 | 13,304 |

So the basin's cubes take 65 to 80 ms with AVX-512, and 120 to 140 with AVX2. Coding is up to 1.8 times as slow
as the prototype's: 1.1 CPU seconds a GB of messages on noise, 2.2 on DMI's field, and 10 on snow albedo,
whose messages are tiny. Its profile is flat, with no stage above a quarter, so I left it.

## Coding CCSDS again

A message comes back only if every choice is ecCodes'. The one that the standard leaves open is the
number of low bits among equals: it is the nearest to the last block's. The encoder matches all 15 real
CCSDS messages at hand, and 3,000 random fields of 1 to 32 bits beyond those of the tests.

| Nanoseconds a value, the best seen | DMI | 24 bits | Noise | Rain rate |
| --- | --- | --- | --- | --- |
| Any options, searching for the low bits | 5.4 | 6.0 | 3.4 | 4.1 |
| AVX2, with the low bits found from three sums | 1.55 | 1.64 | 1.08 | 1.78 |
| Also all unary codes joined in vectors, and low bits stored four words at a time | 0.89 | 0.91 | 0.61 | 0.78 |

The best of runs flatters the last step: back to back, it went from 1.55 to 1.19 on DMI, and from 2.03 to 1.22 on rain.
The second row wrote a block's unary codes one by one if any was long, and I had guessed that this was rare.
It was the hottest line of the profile. With the best low bits the codes never exceed 96 bits, so
three words always hold them. Joining the codes of 16 blocks in a pass of its own gained nothing, and was taken out.
There is no AVX-512 path, and more than 27 bits take the general one.

## How it was checked

Beside the tests, a million random cubes gave the same bytes on all three instruction sets and came back whole,
and three damaged copies of each got the same verdict from all three. 60,000 did so under the address and undefined-behaviour sanitizers.
