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
