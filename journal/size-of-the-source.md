# The size of the source

## The problem

The source had grown from 124,396 lines of Python at 8d14093c to 133,439, and was to return to the first figure "by deleting mechanisms, and never by packing lines". No documented feature, useful message, stored format or promise was to be lost.

**That was missed.** The deletions below remove 1,171 lines of the 9,043. No way to the rest was found but dropping features, which [the last table](#what-features-would-give) prices.

Lines are counted by `find src -name '*.py' | xargs cat | wc -l`. Of the 133,439, in 1,099 files, 88,395 were code, 21,756 blank, 12,952 imports, 9,558 docstrings and 778 comments.

## What was deleted

| Change | Lines |
| --- | --- |
| 116 small files joined the neighbour with which they shared a job. Each reason in their headers moved to the class or function that it is about. | 822 |
| A view's 47 properties that only passed a table on became one getter, and three commands hand their options on without naming each twice. A few members that nothing used went too. | 220 |
| Inner packages listed their names twice, as imports and in `__all__`. | 129 |

A client, a node and a gateway each load as many modules of other libraries at their start as before. Nothing was timed.

One merge broke the proxy of local links, until 8a19b5e03: its entry point came to stand before a class that it needs. Neither the linter nor the type checker sees that, and the proxy's own tests had not been run. The source's statements were then compared before and after all the merges, and differ only in names and in repeated definitions.

## Where there was nothing

The guess was that a source which had grown so fast would hold thousands of dead or doubled lines. It was wrong.

| Search | Found |
| --- | --- |
| Vulture, on the source alone | 61 names. Nearly all are routes, hooks of libraries, the users' interface, or parts of stored tables. |
| Members that no expression of their type uses, by mypy's types | About ten, of one to three lines each. |
| Parameters that always get one value, and fields that nothing sets | About ten. Most let a test make an older format, or reach a limit quickly. |
| Functions alike but for their names, by half of their syntax or more | No pair in different files that is longer than four lines. |
| Constructors that only store their arguments, to become dataclasses | 49 lines in 31 classes. The other 226 would get no shorter. |
| Switches that are off | All are documented settings, with a reason to turn them on. |
| Options that the manual does not name | 19 flags, of which `bench` has 11. `--help` lists all but `--supersede`, which only says what to call instead. |
| Reading about 25,000 lines: `host`, `local`, `deploy`, `demo`, `cli`, `bench`, the catalog's stores and views, the routes, and parts of `client`, `grib`, `model` and `query` | About one line in a hundred could go, and most of those are in the table above. The other four fifths of the source were only searched by program. |

## What was judged and kept

| Candidate | Lines | Why it stays |
| --- | --- | --- |
| `host/pool.py`, for Pebble or the standard pool | 296 | Both start children by `multiprocessing`. That either forks a process with threads, or runs the user's script again in each child. The client ingests from scripts that have no `__main__` guard. It was not tried. See [the process pool](process-pool.md). |
| Calendars, for cftime | 229 | cftime already says which dates exist. It takes one date at a time, and a plain install lacks it. |
| The text of metrics, units, tables, caches and options | | They are already prometheus-client's, Pint's, Rich's, cachetools' and Click's. |
| The headers by which a reader of frames says what it understands | About 60 | [The HTTP interface](../docs/http-api.md) documents them. |
| The client's checks that an older lake has interpolated, and moved a point | About 30 | A lake of an early release does not refuse a new client, and would answer with other cells. |
| The config's numbers among `routes` | About 10 | Stored configs have them there, and a half-upgraded site may go back to a release that reads them so. |
| One declaration for each route and its OpenAPI entry | About 100, estimated | It would reorder the checks of over 40 routes, and a test already holds the two lists together. |
| One object for a gateway's catalog, nodes and links, in place of each part's arguments | About 500, estimated | It would undo [the gateway's parts](gateway-parts.md). |
| Merging more files | About 7 each | Some 80 further pairs were judged by their headers and public names, and stay apart. Seven merges were undone because they made a circle of imports or slowed a command's start. Even 400 more would give under 3,000 lines. |

## What features would give

These are the lines of the files that serve only that feature. Its branches in shared files would add to them.

| Feature | Lines | New since 8d14093c |
| --- | --- | --- |
| `import` | 818 | Yes |
| Zarr stores and `export` | 940 | Yes |
| Second copies of popular series | 647 | Yes |
| STAC and intake | 318 | Yes |
| `units=` | 240 | Yes |
| Statistics | 6,299 | |
| Subscriptions | 4,120 | |
| Opening formats 1 to 6 | 2,783 | |
| `bench` | 2,776 | |
| `copy`, `mirror` and `release` | 2,680 | |
| NetCDF and Zarr as input | 2,250 | |
| etcd and its supervisor | 2,039 | |
| The lazy xarray view | 1,735 | |
| Maintenance | 1,529 | |
| `verify` | 890 | |
| Signing in by OIDC | 770 | |
| OGC EDR | 764 | |
| Polytope | 692 | |
| Slow links between local sites | 537 | |
| `demo` | 462 | |
| Plots | 377 | |

The five new features together have 2,963 lines, so dropping them all would not reach the figure either. The cheapest way for users would be to ship the tools that try a lake out as a package of their own: `bench`, `verify`, `demo` and the links have 4,665 lines. That only moves code, and it still leaves over 3,000 to find.
