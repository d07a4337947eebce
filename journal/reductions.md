# Reductions with the same bits on any layout

## The problem

A monthly sum may take its steps from several volumes, streams and sites, and which node serves
which step changes with repair and hedging. Floating-point addition is not associative, so ordinary
partial sums would make the last bits depend on all of that. The definition also has to fit in a
few lines that an analyst can run.

## How to add

Weighted sums of rows of 1,001 cells, on one core:

| Way | ns a value | Merges across nodes | Definition |
| --- | --- | --- | --- |
| `np.sum` | 1.4 | no | NumPy's pairwise order, which is not a promise |
| Left to right (`np.cumsum`) | 4.7 | no | stable |
| `math.fsum` on lists | 63 | no, but its result ignores order | stable |
| Exact terms in NumPy | 3.0 | yes | `math.fsum` |
| Exact terms in C, two rounds | 1.1 | yes | `math.fsum` |

A fixed order would do for areas, since one node holds all of a field's cells, but not for periods.
So both use the correctly rounded sum. Values are snapped to a coarse grid on which addition is
exact, and the remainders go round again. A partial is those few exact terms; partials merge the
same way, and the client rounds once. Adding the packed integers was not tried: scale and reference
differ from field to field, and a decimal scale rounds each value.

The wrong guess was that NumPy would do, at 3 ns a value. In the nodes, an area mean of 88 million
values took 1.78 s of CPU and 0.37 s, against 0.56 s and 0.09 s for a minimum and maximum. That was
slower than sending every value. With the C routine it takes 0.54 s and 0.08 s. Rows that two rounds
cannot hold still go through NumPy, and one test covers both paths. Sums over time stayed in NumPy
at first, at twice the nodes' CPU of a maximum. They now go through three running terms in C, each
taking the rounding error of the one before: 1.2 to 1.7 ns a value, and 3.5 to 4 with squares.

Weights come from sines, whose last bit may differ between processors. They are rounded to float32,
which hides nearly every such difference. That was not tested on mixed hardware.

## Fields held twice

At first sites read before the verdict, and read again with their runs cut if it omitted twins.
Now they wait for it: see [one aggregator](one-aggregator.md).

## What makes a period whole

The request's missing keys are not enough: `date=all` misses nothing, and neither does a range that
starts on the 15th. Counting steps against the stored cadence finds both. It would still pass four
one-hour totals a day as a day's rain, so fields that cover a period must tile it instead.

The rule is strict: a monthly mean of noon values out of hourly output is not whole. It takes
`partial=True`, and comes back marked.
