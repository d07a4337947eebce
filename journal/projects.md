# Projects and quotas

**Problem.** Every reader could read everything, and one project's write token could extend another's run
by ten years. An embargo has to hold on some 40 routes, in errors and suggestions too, at sites that upgrade apart.

## Where to hide

| Option | Outcome |
| --- | --- |
| Filter replies at the entry gateway | Each route needs its own filter, and a gateway of the release has none |
| `project` as a key of every field | Matching comes free, but publishing would rename fields, and suggestions would still list the other keys |
| **The holding site narrows its view of the catalog** | Chosen. Planning, errors and costs are made from that view, so they are as if the run had never been saved. A call that names no projects gets open data, so an old gateway fails closed |

Summaries are the exception: one copy serves all readers of a gateway. They carry each stream's project, and
only to a gateway that says it will filter them.

Reading for places that do not go through the view found these:

| Place | Leak | Now |
| --- | --- | --- |
| Suggestions for a mistyped value | Came from the index of all variables | Values that only hidden variables have are left out. An index for each set of projects was the first plan, but would be rebuilt at every new variable |
| Kept plans, and EDR's list of collections | Shared by all callers | Keyed by what the caller may not see |
| Keys listed as missing at a silent site | From its last summary | Without the variables of hidden streams |
| Polytope results | Owned by a subject, and a site's admin can issue any subject | Also need the asking token's projects |
| Staged parts | An outsider could add a part before the first commit | Staged apart by project |
| `supersede` behind a cut | It goes by keys, so an outsider's would have hidden the project's steps once the link healed | A restart has a project, and touches no other |
| Status | Counts, lost streams and the errors of failing jobs | Narrowed or withheld |

One test takes the list of routes from the application, so a new one cannot be forgotten. It compares an
outsider's statuses before and after the project's run is saved, and looks for its names in every reply.

## Two owners for one key

Letting an outsider save the same keys would hide even that they are taken. But members would then see two
runs under one key, and so would everyone after publishing. So the name and the keys belong to one project,
and the refusal is the same text for any bytes and dates. Ownership is checked again when the commit is
applied, since two first writers can race. A simulation that is new at a site costs one round trip to ask
the others whose it is.

## Quotas, and the date when a site is full

A quota counts GRIB until it expires, and not disk, which changes with sealing and is not the project's doing.
Each site sets its own, since a shared one would need agreement across links.

Free space over the recent change in used space is the usual forecast. It is wrong here: a site that fills
for 28 days and then expires as much as it takes would be called full, and the change jumps with every
sealing. So the catalog keeps a week of bytes ingested, by hour and by lifetime. Growth after time t is each
rate times the lesser of t and its lifetime, less what is known to expire by then. The error is within 1% on
steady synthetic intake. It has not been tried against a real site's history.

## Corner cases

These rare cases complete [Security](../docs/security.md) in the manual. They describe the lake as it is now.

**Uploads that give no project**

- An upload needs no project during a cut if its site has the run in a project or has heard so. Nor does it if the run is open, and either every site has agreed to that, as they do when it begins with all in touch, or each unreachable site is known to hold it.
- A lake without projects refuses nothing of this kind, except at a site that is new, or whose nodes have all stopped, and that has not heard from each other site since. After a stop, one site that is in service and kept running is enough.
- Any writer can repeat an open run's schedule. A writer can also give that schedule to a variable that it is the first to save, while all the run's sites answer.
- An open run that two subjects began loses its owner once the sites are in touch. Both can still add to it.

**Earlier formats**

- `token list` lacks tokens from before format 3.
- Tokens from before format 5 do not name their issuer. So revoking anyone who may have been an admin ends all of those that they could have issued, except the folder's. That is `admin`, an admin whom `list` shows or has shown in format 6, the issuer of a token that it shows, and a subject whose tokens have all expired. `revoke` prints the ones that it knows.
- An open run from before format 5 belongs to the writers of the sites that had it then.
- Before format 7, an upload that gave no project during a cut was saved without one. Only people in all of the writer's projects can read those steps, and the run takes no upload, restart or schedule until the lake knows whose it is. It finds that out within seconds once every site answers, unless the run was new and its writer was in several projects. That writer must send one of the steps to the same site again, with the `project`. Meanwhile an answer with the run's other part is partial, and its subscribers and mirrors wait.
