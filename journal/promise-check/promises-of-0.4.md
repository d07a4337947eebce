# The promises of version 0.4, and what judges them

A reader who wrote none of the lake drew up this list from the brief and the manual. It adds to [the earlier rules](../promise-check.md#the-check-in-full-when-simulations-were-added).
*Plain* and *mirrored* are the promise check's two workloads, which record clients under faults. *Model* is the reference model, whose calls never overlap.
*Authors* means that only tests by the feature's own authors hold the promise.

| Subject | Promise | Judged by |
| --- | --- | --- |
| The brief | An acknowledged field stays readable until its expiry, through crashes and restarts | Plain, mirrored |
| | Values are those of the whole field, bit for bit | Plain. Mirrored compares downloads only |
| | A request sees a step whole or not at all | Plain, mirrored |
| | A subscriber gets each step once and in order | Plain, mirrored, model |
| | No answer is silently incomplete | Plain, mirrored, model |
| Attempts | A higher attempt takes only whole steps, a restart hides lower ones everywhere, and a step of two attempts is marked | Plain, model |
| Silent sites | A whole answer names its filled-in keys and unheard sites, and `all` is never whole | Plain, model |
| | A site that holds none of a run costs its requests nothing | Authors |
| Copies | A copy is read and told once, and hidden with its original. Rivals get `Conflict` | Plain, mirrored, model |
| | A release never frees the last copy | Plain, mirrored, model |
| Mirrors | The target has all that was acknowledged before `caught_up`, through restarts and cuts | Mirrored, model |
| | It follows corrections and withdrawals, and never its source's release | Mirrored, model |
| | It follows restarts and reinstatements, and never its source's expiry | Model |
| | It keeps steps for `expires`, brings back nothing that left the target, and saves nothing after its end | Model |
| | It refills lost fields, keeps to projects and quotas, and stops with its token | Authors |
| | It gives way to analysts on a narrow link | Authors |
| Maintenance | The site serves and saves nothing. What only it has is listed as `maintenance`, and the rest is whole | Mirrored, model |
| | It expires nothing, and applies the others' changes before it serves again | Model. Mirrored for corrections and withdrawals |
| | Subscribers hear each change once, and go on meanwhile | Model. Mirrored for the first half |
| | It takes no write while a site relies on its account | Mirrored, as an `all` that lacks a step. `--stopped`, `--still-closed` and rescues: authors |
| Disks | A disk that hangs, fails, is emptied, set back or swapped affects only itself, and a site outlives a whole machine | Plain and mirrored, with `--disks` |
| | A disk is added or removed without a restart | Authors |
| Cached copies | They change no answer, even if they are damaged or their disk is down | Plain and mirrored, with `--cached` |
| | They count as no copy, and are freed with their fields | Plain with `--cached`, by the census at the end. Within seconds: authors |
| | They keep to their share, give way to any write, and hold only what a rule chooses | Authors |
| Slow machines | One slow machine gets no request refused that the others have room for | Authors |
| The log | After a power cut, a site serves without any disk that holds no log, and loses nothing | The simulator's `--restarts` |
| Expiry | A request keeps its snapshot while its steps expire | Plain, away from faults. Through a gateway's restart: authors |
| | A lower attempt stays out of a step for as long as any site remembers it | Model. Once steps are forgotten: authors |
| Upgrades | Reads and plain ingest go on through a rolling upgrade from 0.3.0, and formats 1 to 4 open whole | `checks.upgrade` and `tests/compatibility` |
| Other inputs | NetCDF and Zarr give xarray's bits, in any CF calendar | Authors |
| | Only one time stamp has a period, among the sites that answer | Authors |
| Statistics | Climate indices, box means and zonal means are those of the whole fields | Authors |
| Usage | It counts each answered request, and tells an outsider nothing of a project | Authors |
