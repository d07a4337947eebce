# No step is saved without its project

## The problem

A writer had to name its project only once. If its run then reached a site that could not ask all the others, that site saved the steps under a stand-in for all the writer's projects, and hid them until it knew better. Seven bugs came from that state, and three more had been fixed one by one before:

| What passed the run while it was hidden | Result |
| --- | --- |
| A reader | `date=all` was whole with 3 of 6 acknowledged steps |
| A subscriber | It heard later steps first |
| A mirror | It had 1 of 4 steps for ten minutes, with `caught_up` past all four |
| A restart, a declaration, an upload's schedule | Each could go into the stand-in's record just after that had been joined to the run's own ([2863](bugs/2863-restart-lost-as-a-doubt-ends.md), [2865](bugs/2865-restart-lost-at-a-silent-site-in-doubt.md), [2866](bugs/2866-uploads-schedule-lost-as-a-doubt-ends.md)) |
| An admin's upload elsewhere | It opened the run ([2867](bugs/2867-admin-opens-a-members-run-in-doubt.md)) |

Every call that names a run needed a case for it: quotas, parts, mirrors' expiries, comparisons of attempts, and the agreement of sites' results.

## Options

| Option | Outcome |
| --- | --- |
| Mend each reader of the state | That was done three times, and each fix left a neighbour open |
| Give a member's steps to its only project | [Rejected before](bugs/132-defaults-that-give-too-much.md): a program that meant open data loses its readers without a word. It does nothing for admins |
| Make every upload name a project | It stops every job that has nothing to do with projects |
| **Refuse when the site cannot establish the project** | Chosen. The error names the silent site, and says to give `project` or `-`. With either, a cut-off site saves as before |

The refusal is `Unavailable`, since the same upload succeeds once the site answers. So a client rides out a short outage by itself.

Refusing alone would have broken the manual's sentence that an open run needs no `project`. Two changes keep it true in the usual cases, and each made one script pass by itself:

- **Every writer reserves the keys of a new open run at all sites.** Only members and admins used to. It costs a writer in no project one more round trip, once for each run. A member can then add to that run while a third site is down.
- **A silent site that is known to hold the run as open cannot have it for a project**, since a site has one owner for a run's keys. So a job can move away from a site that it began at behind a cut.

What is still refused is a run that no site in reach knows, and an open run that began while the silent site was already silent. In both, that site may have the same keys for the writer's project.

## Runs that are stored in doubt

An upgrade cannot settle them by itself. Opening them may leak, and closing them for good would hide acknowledged open data. So the catalog's rule that joins a stand-in to its run stays, as stored logs need it anyway, and so does the janitor's question to the other sites. All else is now one rule: **such a run takes no upload, restart or declaration, and its site counts as silent about it.** Nothing can then enter the stand-in's record, which was the cause of 2863 to 2866.

- Other sites are told of the stand-in, and begin no open run with its keys.
- A result already carried codes of the runs that its reader may not see, for half-published runs. A run in doubt now has the open run's code, so the open half is marked partial.
- A subscriber or mirror that does not see the steps waits, if they may turn out to be open.

One gap is left. A mirror whose owner is in only one of the stand-in's several projects copies the steps at its next comparison, up to ten minutes after they are settled.

## What changed in the checks

The promise check's writers use an admin's token in a lake with projects. They still name no project. A run whose upload gets this refusal names it from then on, within the same call, so a cut-off site must still serve the call. The judge allows the refusal only if that site had saved nothing of the run, and a fault may have parted it from another.
Full seeds then showed three mistakes in that workload, in 5 of the first 21. They are in [the seeds of format 7](seeds-of-format-7.md).
The first change had most writers always give `-`. That was taken back, since the default upload then met no fault.

These scripts of earlier testers have a set-up that is now refused. `tests/simulation/project_scenes.py` and `tests/security/test_restored_sites.py` show for each kind that the refusal changes nothing, and that naming the project gives the right result.

| Script | What it gets now |
| --- | --- |
| `mirror_passes_a_run_that_was_in_doubt` | `Unavailable` at its first upload, which ends the script. Its control, which gives `-`, passes |
| `new_site_opens_private_run`, `quota_behind_a_cut`, `parts_open_a_private_run` | The same refusal, which they accept |
