# A newcomer's trial of the manual

A model that had read no source did three tasks from the README and the docs, on a local cluster of three sites with four nodes each.
It read the three tutorials and eleven reference pages first, so it knew more than a hurried person would. No person has tried this.

| Task | Outcome |
| --- | --- |
| An analyst takes yearly means at three assets, from a DataFrame and an `.xlsx` file, and again from a lazy view | All agreed, also at a longitude of -74 |
| A modeller pipes a job into `ingest --follow`, ends it in mid-step, restarts it as attempt 2, corrects a field, withdraws three days and reinstates them | Each worked at the first try. The old job got `Conflict`, and the corrected bytes came back |
| An operator kills a node, deletes its disk, reads `status`, looks up the alert and starts the node empty | A download was the same bytes meanwhile, and `settle` returned within 3 s |

## Where the manual misled

| What happened | What changed |
| --- | --- |
| The lazy view's example got `NotFound` on the tutorial's lake, which has no `experiment=hist` | The example selects by model alone |
| The analyst's tutorial and the page on the command line offered only CSV for stations | They name DataFrames, Excel and Parquet |
| The modeller's tutorial showed only Python | It points to `--follow` |
| The manual said that the lake cannot tell a dead job from a finished one, but not that half a step is then saved | It says so, and what the restart must do |
| Nothing led from `SILENT` in `status` to its alert | The tutorial and the page on monitoring do |
| After a `Conflict`, `status` showed bytes kept aside, where the manual said that a refused upload is freed at once | That holds only for an upload that fails before its commit, and the manual says so |

## Faults of the product

- With one field corrected and then three days withdrawn, the refusal counted four missing fields. It listed the corrected key twice, as superseded and as withdrawn. A key now gets only the reason of its latest version.
- The receipts of `--follow` named neither a step's date nor its number, so a job's log did not show how far it had come. They now give the step's time.
- `cubelake extract --help` did not mention Excel or Parquet. It now does.

## A second trial, with projects, copies and cut sites

Another model read the tutorials and fifteen reference pages, and no source. It used three sites of three nodes with TLS, the sample data, and five real GRIB files.

| Task | Outcome |
| --- | --- |
| An analyst takes London's 744 hours of ERA5 by `extract` and by the lazy view, the Danube's rain by month and water year, and four cities from `.xlsx` and `.csv` on two sea-masked fields | The hours and the eight nearest sea values equalled ecCodes'. So did the one month that was recomputed, to the eight decimals compared |
| A modeller pipes a job that dies, restarts it, corrects a field, withdraws the whole run with `--free`, reinstates it, goes from daily to weekly, and copies it | The download had the expected bytes. The faults came from combining these |
| An operator kills two gateways, wipes a node and cuts a site off for 20 s, under two writers and two subscribers | No write failed, and the longest took 2.3 s. Each subscriber got its 90 steps once and in order |
| An outsider looks for a project's run by `ls`, `extract`, `subscribe`, `withdraw`, status, metrics and EDR | Nothing showed, not even in hints or counts. An upload with its keys was refused |
| Sign-in through Glewlwyd, with three users | It worked once `audience` was the scope. Renewal, revoking and readmitting worked. The web page's button was not tried |

### Mended at once

| What happened | What changed |
| --- | --- |
| `token revoke --subject anna`, a slip for `ana`, said only "Revoked." | It warns that no such token is listed. It is no error, since a subject may be blocked before it signs in |
| `ls` showed `date=20300114/to/..`, which `declare` refused | An open end is accepted. An open start is not, since the first date sets a schedule's phase |
| Three of four cities were NaN on a wave field | The tutorial points to `nearest=valid` |
| `monthly-sum` of a rain rate gave 0.0007 | The tutorial says that `total` is meant |
| The Rhine held no cell centre of a coarse grid | The error and the page name `weights=fraction` |
| With Orca cut off, a request for Kestrel's data offered only a partial answer | The refusal names `site=` |
| `param=tp`, which another run has, was only "absent" | The refusal points to `ls` |
| The manual promised another gateway, but a new client knows only its URL | The manual says so |
| A silent node's alert promised a rebuild, at a site with no node to spare | The alert gives that condition |
| Errors about the audience, a missing grant, the token and the authority named no remedy, or only Python's | They name one |

### Found, and passed on

- A correction hid a field's one-year copy, but lasted only as long as the original. The copy then had a hole.
- A correction with the default expiry outlived its neighbours, so `date=all` was refused.
- `schedule="7d"` on one step erased a dated declaration, and made the daily past weekly too.
- A project's writer who forgot `--project` began a run that was open for good. Neither the receipt nor `ls` showed a run's project.
- After a copy, `ls` counted each field twice and gave one range of expiries for both sites.
- With a folder as `LAKE`, `CUBELAKE_TOKEN` was ignored, so a check "as an outsider" ran as admin.
- `ls` with a selector listed every run of a silent site.
- `cubelake subscribe` said nothing while it waited for a silent site.
