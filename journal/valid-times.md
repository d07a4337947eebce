# Asking by valid time, so that EDR needs no judge of its own

## The problem

EDR's `datetime` is an interval of valid times. A request is a cross product of `date`, `time` and `step`, which
cannot say that. So EDR asked for a wider product, cropped the answer in its worker, and then decided for itself
which missing keys mattered. That was a second judge, and it was wrong in four ways, each a 200 with
`cubelake:partial` false:

| Case | Asked | Got |
| --- | --- | --- |
| Analyses with a `step` key, 23 hours never written | 72 hours | 49 |
| The same, 20 hours expired | 72 | 52 |
| An interval 22 hours past the end | 48 | 26 |
| `2000-01-01/..`, the second year at a site that a restarted gateway had never heard | 24 months | 12 |

The first three took any series with a `step` key for many forecast runs, and asked for `time=all, step=all`,
which finds no gap. The fourth closed the open end from the listing, which was itself short, and then asked for
exactly the twelve months that it knew of. The judge rightly called those whole.

## Options

| | For | Against |
| --- | --- | --- |
| Mend each translation in EDR | No change to requests | It had been mended twice already ([front ends](front-ends.md)). Each new front end would need its own |
| Sites send a wider product, and the judge leaves out the rest | Planning is untouched | One instant of a forecast would move all its steps, and costs would be wrong |
| A request key, `valid`, that sites select by and the judge understands | One rule for EDR, the page, downloads, reductions and costs | Sites of the earlier release would pass over it, so such a call needs format 2 |

We took the third. `cropping.py`, EDR's `times.py` and `Result.keep_times` went.

The judge gets no second notion of rhythm. The window is widened to a cross product, the cadence fills that as it
fills any range, and what lies outside the window is excused. So a later change to cadences reaches `valid` too.
An open end is closed for each series by its own fields, after every site has answered. It never counts as spelled
out, so a silent site refuses it.

## What is due among overlapping runs

Two simple rules both fail. "Some field at every valid time" misses a whole lost run wherever its neighbours overlap
it. "Every step of every run that could reach the window" refuses each request near the present, since tomorrow's run
could. So runs between the first and the last are held to each other, and beyond those only a valid time that nothing
reaches is missing. Runs of different lengths in one series are thus called incomplete. `step=0/to/240` says the
same of them, and `step=all` is the way out.

One hole remains: a step lost from the newest run looks unwritten if no later step of that run is in the window,
and another run covers its time.

## Wrong guesses

- **A single date counts as daily.** That made the thirty days around one seasonal forecast's start absent, as all map
  to the same month. The browser test found it. Means over months now count as monthly.
- **One field shows no rhythm,** and the ends of a range are then due. For `2000-01-01` that meant 00:00 and 23:59:59,
  and refused the only analysis of that day. Ends that are their day's own are not due.
- **`partial=true` for an id that only a silent site knows** first gave 409, since there were no keys to ask with. The
  promise check called that a refusal without ground. It now asks for a key that nothing has, and the judge adds the site.
- **`all` reaches into neighbours.** A collection without `levelkind` also matched fields with one, and GFS's surface
  collection was refused as ambiguous. Found by querying all 160 collections of 66 real files. Hence `match=exact`.
- **Runs shared one square of steps** in CoverageJSON, so a seasonal forecast had a null on 30 January. Times with no
  field are now left out, except in Polytope's dialect, whose reader needs the square.

## Listings

A short list of collections could be refused or marked. Refusing would make QGIS useless at a site that is cut off,
though it can still serve. So it is marked, and in each title, as neither OWSLib nor QGIS shows other members.

## The conformance classes

Each claimed class was read against the routes. Beyond the three known faults, there was no HTML definition, no
`service-doc` link, no list of status codes, no `within_units` on a collection, no `id` of an observed property, no
MULTILINESTRING, no HEAD, and unknown parameters passed on the metadata. Two parameters with one short name
hid each other. EPSG:4326 is refused, not swapped: half the clients that send it mean longitude first, so either
reading would be silently wrong for some. OGC's own test suite was not run.
