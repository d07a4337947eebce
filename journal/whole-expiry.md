# A commit carries its whole expiry

## The problem

A step was saved with its writer's expiry, and something else was to lengthen it later: a job for mirrors, and the upload itself for corrections.
Whatever came in between lost data. With no fault, a year's mirror let 91 of 600 steps expire ([1771](bugs/1771-mirror-skips-local-steps.md)). Seven earlier bugs had each added one more place that called the job.

## Mirrors

The gateway that plans a commit matches its fields against the site's orders, and raises the steps' expiries. The commit names the entry that it saw, and is turned down if a mirror was ordered since.
An order extends what is there before it returns. If its gateway dies first, upkeep does that before anything expires.

We weighed two other ways, and built neither:

- Matching in the catalog's rule needs no fence. But a stored log would change its effect whenever the parsing of selectors did.
- One record for the order and its extensions would be turned down by every step of a running job.

While a site is in format 5, an older gateway may still commit, so the job goes on until the upgrade.

## Corrections

A correction cannot know its whole expiry. The holder may extend the old field between its answer and the news of the correction, and a cut can make that any length of time.

- Our first plan was to refuse such an `extend`. But the holder cannot tell whether the correction was committed, so it would refuse for the whole cut, when `extend` with `site` is the only way to keep data. Mirrors, copies and releases also extend, and each would need the refusal.
- Asking again after the cut is too late if the correction has expired by then.

So the commit lists the correction as unconfirmed, and such a step does not expire. A later job only ends that state. If the job never runs, space is lost, and no data.

## Reinstating and freeing

An order could carry the expiries, but orders cross sites in a run's record, which plain uploads need during an upgrade. `reinstate` needs every site anyway, so it lengthens the hidden fields first, and then gives the order. If it fails in between, a hidden field lasts longer.

## What we did not measure

The cost of matching 200 mirrors at each commit, and that of asking every source twice a second for each mirror.
