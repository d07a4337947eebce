# Stored daily sums of hourly output

**Not built.** There is no patch, and the figures here are arithmetic.

## The problem

A daily mean or maximum of hourly output reads 24 times the fields of daily output. The aim was at most twice the disk reads for a point's 30 years, with the same bits.
The proposal was to store each day's exact sum and extremes beside the cubes, as [block sums](block-sums.md) are.

## Why sums beside the cubes cannot meet it

A point takes one read for each deep stripe, which has 1,024 steps.

| A point's 30 years | Steps | Stripes, and so reads |
| --- | --- | --- |
| Daily output | 10,957 | 11 |
| Hourly output | 262,968 | 257 |
| Hourly output, with daily sums in the same stripes | 10,957 | 257 |
| Daily sums in stripes of their own | 10,957 | 11 |

Sums in the same stripes would save bytes and decoding, but no seek, and seeks are what a point costs a hard disk.
They also fit badly. A layer has 32 steps and a day 24, so half of the days lie across two layers, and a merge copies layers without decoding them.

## What would meet it

The sums must be variables of their own, sealed and merged to a depth of 1,024 days. That needs:

1. Upkeep that writes them once a day is whole, best from the unsealed copies.
2. A record of the 24 versions behind each. A plan may use a sum only where it would have read exactly those.
3. Streams that listings, summaries, subscribers, quotas, copies, mirrors, accounts and rescues all pass over, and that expire with the first of their hours.
4. A first stage of the aggregator that takes partial results in place of values.

Each of the last three can give a wrong answer if a case is missed, so this was not begun in a hurry.
Until then, a run that is mostly read by the day should also write daily fields.
