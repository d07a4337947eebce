# What is left of the bugs of sites, runs and rights

Each of these is a wrong answer or a leak that stays. The first two tables are of those that no lake can avoid while a cut-off site goes on working. Each rests on two histories that a site cannot tell apart, and that need opposite answers. The rest say what was tried, and why it failed.

## Rights

| Bug | Trigger | The two histories | Way round |
| --- | --- | --- | --- |
| [1851](bugs/1851-cut-off-site-accepts-a-revoked-token.md) | A token is revoked while a site is cut off | A cut with a revocation, and a cut without. The site must take its models' tokens in the second | `revoke` names the site. Revoke there too, through its own gateways, and give people short lifetimes or a sign-in |
| [1840](bugs/1840-tokens-and-mirrors-outlast-a-grant.md) | A user leaves a group, and shows the lake no later token. A gateway that crashes within a heartbeat of seeing one forgets it too | A user who has left, and one who is on holiday. The provider speaks only through tokens that users show | It ends with the lease, after 90 days. `token revoke --subject` ends it at once |
| [1835](bugs/1835-rescued-files-opened-elsewhere.md) | A writer in no project sends a rescue's messages, stripped of the lines between them, to a site that has not heard of the rescue | Those bytes, and the same bytes from a model that begins an open run behind a cut | Send the files as they are, or give the `project`. Behind a cut, a member or an admin is [now refused](no-project-in-doubt.md) |
| [1839](bugs/1839-older-tokens-outlive-their-issuer.md) | A subject is revoked who issued a token before format 5, and has since become a reader, or had no token after format 3 | The same catalog, whether that subject was an admin or a reader | Revoke `admin` once and deploy, which ends every token that names no issuer, and those that the folder's token issued |

Two ways to ask for rights again were weighed:

- **A lease** was first rejected, since it stops an admin's issued tokens when she takes a long leave, and a stopped mirror loses steps as they expire at the source. It [is now built](bugs/1840-tokens-and-mirrors-outlast-a-grant.md), with a length that few leaves reach, because the leak otherwise has no end.
- **Keeping users' refresh tokens** would let the lake ask the provider, and was not built. A refresh token may work only once, so the lake and the user's client would end each other's sign-in, and each gateway would hold everyone's credentials.

Ending every token that names no issuer at the upgrade would close 1839. It would also stop each job that has one, to guard against a case that one command ends.
[A narrower rule](what-sites-cannot-know/totals-and-older-tokens.patch) was built: revoking a subject that the lake does not list ends those tokens. It made the test of 1839 pass.
But revoking `anna` for `ana` then ended a model's token for good. The rule that stays counts only subjects that were once issued a token.

## Restored sites

| Bug | Trigger | The two histories | Way round |
| --- | --- | --- | --- |
| [1755](bugs/1755-restored-site-forgets-its-maintenance.md) | A closed site's disks go back to a snapshot from before it closed, and it starts behind a cut | That, and a site that restarts behind a cut and must take writes. Its disks and links are the same bit for bit | Restore from files, which leaves a sign, or start the site only with its links up |
| [2651](bugs/2651-a-restored-site-passes-over-its-own-facts.md) | A site goes back to a snapshot from before its own withdrawal, and is read before it has compared its records with another's | That, and a restart. Behind a cut nothing differs | The same |

The moment after the link returns looked avoidable. [This trial](what-sites-cannot-know/comparing_first.py) has each gateway compare a run's record with every site that is up, before it first reads that run. It must do so for every run, since the restored record may show no order at all.

| In the simulator, with 60 ms between two sites | As it is | Comparing first |
| --- | --- | --- |
| Stale answers that name no unheard site, to a client that asks without a pause | 15, over 1.0 s | 1 |
| A run's first point after a plain restart of the gateway | 0.061 s | 0.126 s |
| The same, when the other site has just paused | 0.218 s | 2.493 s |

One stale answer is left, probably because the other site reaches this one before this one counts it as up. To close that, a site would have to refuse callers that it has not yet called itself.
And every ordinary restart would make reads wait for a site that holds nothing of theirs, for 17 times the target of a point. So it was dropped.

## The order of events

| Bug | Trigger | What each other choice breaks | Way round |
| --- | --- | --- | --- |
| [1880](bugs/1880-a-gone-rival-is-never-announced.md) | A subscriber has a higher attempt's version, and a cut then heals on a lower attempt's, which is hidden at once | Telling of it would need its withdrawal, which makes the subscriber drop the sound step and process it twice. That was built, and broke 14 of 140 cases | None is needed for the data, since the version that stays is told once. |
| [1952](bugs/1952-late-subscriber-may-miss-versions.md) | Behind a cut, Orca saves day 2, then a rival of Lynx's day 1, and withdraws that | Lynx's day 1 must come before day 2, which Orca saved before the rival, which must come before Lynx's day 1 unless that is told twice. No order fits all three | Versions that can be read keep their order, so skip events that are `expired` |

## Bytes that have expired

[2000](bugs/2000-equal-bytes-told-twice.md) and [1709](bugs/1709-lost-or-expired-field-counts-as-different.md) stay open for one case. A cut-off site saves again only some fields of a step, and the first copy expires before the link returns. A subscriber then hears of those fields twice, or the rest of the step is marked `mixed`. The way round is to send whole steps, or to `restart` the step.

An expired step leaves one checksum, a sum over its fields, from which no part can be checked. [Taking a part for equal](what-sites-cannot-know/a-part-counts-as-equal.patch) was built, since it needs no more memory. Both open scenes then passed.
But the same two histories with other bytes failed: a subscriber never heard of the version that stays, and two attempts' fields passed for a whole step. That is worse than an event too many. Those two are now scenes in `tests/simulation/cut_scenes.py`.

So a lake would have to keep more, and no such design was built:

| Design | Cost, counted for 40 fields a second in steps of 256 |
| --- | --- |
| Four bytes for every field | 400 MB in each gateway at 100 million fields, beside the 8 MB that the steps' checksums, sizes and expiries take now |
| Only for steps that are saved while a site is silent | It misses the likelier case, in which the first copy is older than the cut |
| Read and log the digests of what expires while a site is silent | 14 MB of catalog for each day of any site's outage. It misses a step that expired before the cut, which is the case of `mixed` that the tests show |

## Trust

- [1852](bugs/1852-a-gateways-machine-makes-any-token.md): whoever controls a gateway's machine is an admin of every site. A lake could narrow that with a key for each site, if every call between sites also carried its caller's token, and a mirror a delegated one. That was not built, since it would only put the leak off. A caller shows one bearer token to whichever gateway it uses, and `cubelake status` shows the admin's to a gateway of every site. Whoever controls that machine then has it. Ending that needs callers who sign each request, which no program that sends a token today does. Join only sites whose operators trust each other, and keep users off the gateways' machines.
- [1853](bugs/1853-outsiders-see-grid-files.md): every reader sees a site's total disk use and traffic, to which private runs add. The totals name no run, and a writer needs them to see whether the site has room. A writer could measure them anyway, by filling the site.
  [Hiding them from outside readers](what-sites-cannot-know/totals-and-older-tokens.patch) was built. The manual's Prometheus then got 403, since its token is just an outside reader's. And the outsider still counted 40 private uploads exactly, from the entry numbers in the snapshots of an open run. It was dropped. Keep work whose very size is secret in a lake of its own.
