# Owners and publishing are facts of the run

## The problem

Rights followed a name or a site. `publish` opened one of a run's two names ([782](bugs/782-publish-by-name-opens-half-a-run.md)), and new keys under a published name were opened with it. Any site's writer could hide an open run everywhere ([119](bugs/119-changes-reach-a-barred-site.md)). Earlier fixes had left five functions in `owners.py` that guessed from names whether a run was published.

## Publishing

| Option | Outcome |
| --- | --- |
| Refuse to publish a run that has two names | Such a run could never be published |
| Check each field's run on the read path | Listings, subscriptions and summaries all go by name, and a stream's numbers would show the private steps |
| Let a project's name hold one run only | Breaks analyses and forecasts under one `stream` |
| The record lists published runs, and a name opens once all its runs have | Chosen. One function decides, and an upload asks no other site about it |

An upload never mixes published and private runs under one name. A site behind a cut can, unknowingly, and a site also hears of a publication a moment after another. In both cases an outsider would get part of a run as if it were whole.
Publishing in two phases was considered, but covers only the second. So each result carries hashes of the runs that the request reached and the reader may not see. If another result delivers one of them, the answer is marked. That costs outsiders a second match of the request's keys, at sites that have private runs.

## Owners

An open run's first writer is a subject in the run's record. It is added with the first commit, and sent to the other sites before the receipt, so the check holds behind a later cut. That costs a run's first upload two round trips.

- The record's field `writers` was unused, and format 4 stores and spreads it. So owners are recorded during a rolling upgrade too.
- A stored run has no first writer. Leaving it to all would keep the leak, and to admins alone would stop running jobs. It belongs to the writers of the sites that have it, and that list is fixed before a further site joins it.
- An owner for each variable would let a post-processor correct its own. It was left out: the record would have to list every variable, and travels with each attempt. A project does that job.
- At first only the owner or an admin could hide anything. A post-processor at the same site could then not correct its own variable, which the last release allowed and which reaches no other site. So any writer may hide an open run's fields if its token is for every site that has had the run. The grid file stays the owner's.
- Two writers who begin one run on the two sides of a cut both owned it at first, and each could hide the other's steps. Now [neither does](bugs/1830-two-first-writers.md).

## A rescue's files

Making every new run name a project or `-`, in any lake with projects, would stop every job that has nothing to do with projects. Instead a rescue reserves just the keys that it found, in records that reach every site.

Steps that are saved in doubt behind a cut stay as they were. Refusing them would be simpler, but a site that is cut off must go on ingesting, and stored doubts would still need the code that settles them.
