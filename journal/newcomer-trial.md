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

## A third trial, after the reference pages were rewritten

A model that had not read the source used three sites with TLS, each of four nodes with three disks.

| Task | Outcome |
| --- | --- |
| An analyst takes Cologne's series and the Danube's monthly rain as CSV | Both worked at the first try. A guess of `param=tp` was answered with the stored names |
| A modeller writes `noleap` Datasets step by step, reruns January and restarts from 20 February, while a subscriber at another site keeps a point's values | The subscriber's 152 events left it with the model's last values, as did `extract`. The result opened in xarray. The old job got `Conflict` |
| An operator pulls a disk and puts in an empty one, mirrors a run, closes its site, extends and withdraws through another, and reopens it | The same CSV came back with the disk pulled and with the site switched off. The returned site had both changes |
| Different bytes, the same bytes and a new variable are sent behind a cut, and one attempt writes on both sides | As [attempts.md](../docs/attempts.md#uploads-behind-a-cut) says. Its two cases in which bytes cannot be compared were not tried |

| Where the manual misled | What changed |
| --- | --- |
| It said that other bytes for a withdrawn field get `Conflict` without an `Idempotency-Key`. They were saved. The rewrite had garbled a sentence about a reused key | The sentence is about a reused key again |
| The week of maintenance mirrors `expver=0001`, which was refused since several models have it | The page names `model=all` |
| `cubelake extend FOLDER` waited 20 s for the closed site, and then said only that the connection was refused | The page says to give another site's URL |
| The last sentence of attempts.md, and the limit of 1,024 expiries, could not be understood | The first has an example, which was tried. The second was rewritten from the source, and not tried |
| Nothing showed how to switch off a whole local site | An example does |

`ls` did not mark a closed site's rows, and `extract` said "48 fields" of 48 monthly totals from 1,461 fields. Both were passed on.
