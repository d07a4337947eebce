# Listing simulations

## The problem

`/v1/streams` gave each stream's values key by key. The page and EDR each rebuilt simulations from that, differently.
Per-key lists lose which values go together: for a GFS file the page asked every variable for every `levelkind`, and
74 of 74 came back absent. Seven forecasts from different years were one card, 15 years long.

## Options

| | Why not |
| --- | --- |
| Answer from `/v1/keys`, which is exact and judged | It plans every field, so a real simulation passes the limit on fields |
| Work it out at the entry gateway, from the summaries as they were | A stream that its writer named can hold many runs or simulations, and a variable may have expired from a live stream. Counts and times would be guesses |
| A new call between sites | A second copy of paging, generations and "last heard", and nothing known of a site that fell silent before anyone asked |
| Add extents to the summaries | Chosen |

An extent is the variables of a stream that have the same live steps, within one operational run. Most streams are
uniform: every variable has every step, which one multiplication shows (`live_fields == steps × variables`). They send
no extent, as their listing says it all. So the main job's summaries did not grow, and a site of the earlier release,
which sends none, needs no code of its own. Until it is upgraded, its uneven streams are listed as if uniform.

An extent carries a few corner moments, not valid times. The entry gateway dates them for each variable, so hindcasts
and seasonal forecasts come out right with no rule about time in the catalog.

Each parameter's keys are sent as a few cross products, of which every combination is stored. The page narrows them
key by key, so it cannot offer a level that the variable lacks. Searching is the server's too: the long names and levels
of thousands of runs never reach the browser.

## Measured

3,052 simulations at one site, on a 32-core VM with a load of 30, single requests:

| Call | Time | Bytes |
| --- | --- | --- |
| `/v1/simulations?limit=200`, the page's poll: first, then again | 204 ms, 25 ms | 91 kB |
| `/v1/streams`, which the page polled before | 13 ms | 1.5 MB |
| One simulation by name | 10 ms | 1.5 kB |
| All of them | 90 ms | 1.4 MB |
| `/edr/collections` | 381 ms | 17 MB |

Only streams that changed are divided again, and runs with the same variables share that work.

## Left as it is

A simulation's times are its first and last, with a count of steps. Gaps between them show in a plot, not on the card.
`ls` with a selector keeps every simulation of a stream that matches.
