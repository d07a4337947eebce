# What a closed site is owed

**The problem.** Sixteen scripts broke promises around a maintenance. Six lost or reordered extensions and cursors, which were fetched once from whoever answered. Most of the others came from an account that could not compare bytes.
Only the chosen options were built, so the others have no figures.

## Extensions and cursors

| Option | Why not, or why |
| --- | --- |
| Facts in the runs' records | They would spread and be ordered for free. But a cursor moves at each event, and a record never shrinks, so cursors would still need a way of their own |
| Refuse `--stopped` unless a site in service answers | A lake of two could never end a maintenance without the other site |
| **An ordered backlog that knows whether it is whole** | Chosen |

A change is acknowledged once every site in service has logged it. A backlog is whole if it began before the site closed, and its keeper has neither closed nor been rescued since. It also becomes whole by merging a whole one, or those of all other sites.
A returning site that finds none whole holds its steps. Extensions commute, so it applies them as they come. A deletion of a cursor does not, so it applies cursors only at the end.

We first meant to refuse corrections of held steps. But a correction is already kept until every site has told the old field's expiry, so a held field just says that it does not know yet.

## Comparing with a closed site

| Option | Why not, or why |
| --- | --- |
| Every field's digest | 1.6 GB in each catalog for 100 million fields |
| Checksums alone, and refuse the rest | It refuses parts at every site, and cannot tell which field of a step differs |
| **Digests of 250,000 fields, then checksums, then refuse** | Chosen. A job that moves repeats its latest steps |

## Wrong guesses

- A scene gave the account no digests, and a restart still spared the equal field. The closed site's own gateway had gone on comparing, and had passed the field to the higher attempt. Had the account been given earlier, the two would have disagreed. A closed site now refuses those records.
- The sites that logged a change seemed enough. They can all be removed while the site is closed, so new sites and the closed site copy the backlog too.
