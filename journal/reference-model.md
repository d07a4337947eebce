# The reference model

Earlier checks drew whole steps of one variable, or judged only what a fault could break. Most bugs
of attempts, corrections and subscriptions needed neither a fault nor a race, only three or four
calls on different subsets of one run. `checks/histories` draws such calls at random, and compares
the lake with a model after each.

```sh
python -m checks.histories --seeds 1:201 --jobs 4          # in the simulator
python -m checks.histories --seeds 1:21 --jobs 4 --real    # on real processes
python -m checks.histories --calls 'ingest site=orca; copy days=1/2 site=lynx; withdraw days=2'
```

A history that disagrees is printed with the options that play it again, and the shortest for each
broken rule is shrunk. `--strict` counts known issues too.

## The model

It was written from the manual, without the source of the rules, and imports nothing of the product.
A run has two members, two parameters and four days, at three sites. For each version of a field at
each site, the model has its attempt, state and expiry.

| File | Has |
| --- | --- |
| `calls.py` | The calls, and how a seed draws twelve of them |
| `model.py`, `uploading.py`, `amending.py` | The state, and the manual's rules |
| `due.py`, `hearing.py` | What is missing, and what a subscriber must hear |
| `playing.py`, `receipts.py`, `reading.py`, `following.py` | The player and its comparisons |
| `simulated.py`, `real.py`, `stage.py` | The two kinds of lake |
| `known.py` | The known issues, each with an example that is expected to fail |

The manual does not decide everything, and the model must not learn the answer from the product. So
it has three ways to leave something open:

- A rule may have several outcomes. The player keeps every state that fits the lake's answers, and
  the lake is wrong once none is left. If a sentence has two meanings, the lake must keep to one
  for the whole history.
- An expiry is a range: at least what was promised, and at most the longest in that step.
- A call of which the manual says nothing, such as parts that overlap, is left out and counted.

After every call, the player compares the refusal or receipt, the versions that each site gives, and
a live subscriber. The other comparisons follow one call in five, and always the last: listed keys
and their reasons, downloads, `all` by `extract`, `keys` and the view, `ls` and `simulations`, an old
snapshot, and a late and a resumed subscriber. About a third of the calls that can have a dry run
get one first.

## The two players

Both use the real client. The fast one runs it in [the simulator](simulator.md), with real gateways,
nodes and SQLite catalogs, so no rule of committing or amending is stood in for. Each history has a
new lake of one node a site, in a fork, and repeats exactly. To let steps expire, the simulator moves
its clock on at once. On real processes, such a wait takes up to a minute. If a machine is so slow
that steps could expire between two waits, the history is cut short and counted.

## What it does not cover

Calls never overlap, and nothing is written at the silent site. There are no projects, levels,
forecasts, named streams, cursors, lost fields or upgrades. A subscriber's `result`, `site` and
`sequence` are not judged. While a run is too short to show its schedule, the model only asks that
`extract`, `keys` and the view agree.
