# Simulations, restarts and snapshots

## The problem

The promises were kept for one stream at one site. A backfill or a second variable opened a side
stream, which subscribers and `extend` never saw: nine steps saved and six announced, 15 of 20 fields
expired after `extend`. Expiry was the only way for a key to go, so a run that restarted from a
checkpoint could not be saved, and at another site both copies were saved and neither could be read.

## Keeping streams, and numbering above them

| Option | Why not |
| --- | --- |
| Let a stream take steps in any order | Planning rests on sequence order being time order: a request is a bisection and a few runs. |
| Merge side streams in the background | It renumbers steps that subscribers have heard. |
| A log of changes for each simulation, pointing into its streams | Chosen. A run written in order has one 20-byte row, and its numbers are the old sequences, so cursors and `after=N` mean what they did. |

A side stream's old steps join that log as backfills when the site is upgraded, which took 0.7 s for
100 million fields. Its own name still gives its own numbers.

Variables added to an announced step are announced, as a backfill. The other choice was silence,
which keeps "each step once" literal but leaves a consumer of the new variable waiting for ever.

## Hiding, in place of a second kind of expiry

A withdrawal or restart adds a `Hiding` to a stream: steps, variables, and the entry that did it. Each
commit adds 16 bytes that say which entry saved which steps. A snapshot is then one place in each site's
log, and nothing is pinned or copied for it. Keeping old states was not an option: a paper's snapshot is
months old, and etcd's revisions are compacted in seconds.

The planner is given copies of streams in which hidden steps have expired, so the cutter and the judge
did not change. The reasons are told apart afterwards, by judging again for each. That happens only for
an answer that is short anyway. The first design taught the judge three kinds of absence, and would
have touched every rule in it.

`date=all` under an old snapshot would have got shorter as steps expired, with no mark. A stream keeps
the entry of its last expiry, and that turns such an answer into a refusal. It can refuse needlessly,
if the steps asked for expired before the snapshot and others after it.

## Where a restart begins

"From the upload's first step" was the first rule, and fails on ordinary use. With a file for each
variable, the second file hides the first. With `supersede` on every step, a retry hides the steps
after it. So a restart begins only where a variable already has a field at or after a new one with other
bytes, and it then takes every variable, or a request would mix the runs. Ensemble members restart
apart. 

Files sent newest first with `supersede` used to hide each other. By their contents they cannot be told from a second restart
further back.

| Option | Why not, or why |
| --- | --- |
| Keep the later steps | A true second restart would mix two runs unmarked |
| Refuse files that end just before the last restart began | Built. It refused an existing test's honest second restart, and missed shuffled files |
| Date the restart by its files, so that later steps are spared | Old files that are put back on purpose would mix |
| **Refuse files that are older than the restart which they would hide** | Chosen. A later restart's files cannot have been written before it. Bytes with no file have no age, and still hide |

Two cases were missed at first. A restart on another grid shares no variable with the old run. And the
replaced job could save a superseded step again, as its key had become free. It is now refused by the
digests of the hidden fields, or because it would leap over the new run. An old job that is exactly
level with the new one is refused at its old site, and taken for the new one if both are at the same site.

Trying it as a user showed a worse case. A job that writes in parts dies in the middle of a step, which is why it is restarted.
Its parts waited for an hour, and made a whole step with the new job's other parts, unmarked. The new job's own part was
refused. Discarding parts when the restart commits is too late, since one writer may be several steps ahead of the others. So the
first part that comes with `supersede` discards them, and parts with and without it never make a step. 
That left one case: the old job passed it too, and the new job's first part is the only one lacking.

| Option | Why not, or why |
| --- | --- |
| Refuse a part whose process began after a waiting part came | Scripts that start a process for each part do that at every step |
| Tell jobs apart by the batch system's job number | Parts may rightly come from several jobs, which would then discard each other's |
| Hide the old run at the first part that differs | Every restart would take steps away before their replacement is there |
| **Withdraw the step once a later one is saved, if a part with other bytes still waits for it** | Built first, and kept behind the next. It left a run's last steps mixed for good |
| Let the client say which part is its process's first | It does nothing for the command line, and discards good parts when one writer alone is restarted |
| Demand a job's name with `supersede` | The only complete rule. It would refuse the plain `supersede=True` that users are promised |
| **Withdraw a step that was made of parts with `supersede`, once a part of it comes with other bytes** | Chosen. The catalog remembers the last 10,000 such steps |

No rule can act sooner. Call the dead job A and its restart B. The parts A0, B1 reach the lake exactly as A0, A1 would, so the step is saved,
and **is readable, mixed, until B0 comes**: the time by which B's writers are apart, or for good if B dies too. A0, B1, B0 again look like A0, A1, B0,
an ordinary restart. So that step now goes at its restart's first part and not at its last, and subscribers hear it as withdrawn.
Steps that were saved without `supersede` are still replaced at one stroke. Passing it with a job's first step only avoids all this,
unless the job dies within that step.

## Across sites, with no agreement

| Option | Why not |
| --- | --- |
| Hide at the old site first, then commit | A failed commit leaves the run hidden. |
| Refuse while a site is cut off | Sites must go on alone, and a lost site is why runs move. |
| Commit, then spread it | Chosen. |

Between the commit and the news, one site has the new run and the other still shows the old. Each share
lists the restarts that it has applied. If they differ, the entry gateway tells the site that is behind
and asks it again, so a mixture is never judged. Two restarts made on either side of a cut are ordered by
time, and late news spares what was saved since the later one.

A site that could not ask another used to make no new restart if its own was the latest that it knew of. The
simulator showed that wrong in 3 of 96 seeds: the run had moved away and back during the cut, and both sites
kept the step. Now every upload with `supersede` makes one while a site is silent, and it spares its own
site. The price is a record for each such upload, kept for good.

In one minute of 68 restarts hopping between three sites, with links cut at random, 4,061 answers for
the whole run held no mixture and no half step. All 204 snapshots that were kept gave the same bytes later.

## Reading behind a cut

A site that is cut off from a restart serves the old run. That is one history, and its snapshot says which site was not heard.
It becomes a mixture only if the job comes back during the same cut, and the site cannot tell that from a restart of its own.

| Option | Why not, or why |
| --- | --- |
| Mark every answer while a site that holds the run is silent | Mirrors and finished parts of a run would be useless just when they are needed |
| Mark an answer across the first restart since a site fell silent, if that site is known to have part of the run | Built first. It missed a site that the run first reached during the cut, and a second trip there |
| **Mark every answer across a restart made while any site was silent** | Chosen, since the other let a wrong answer through. The price: while a site is dead, a run that is restarted, or that passes `supersede` with each step, is read whole only by naming `site` |

## Rival bytes

Asking every site about every step would put a long round trip into all ingest. Summaries are free, but two
seconds stale, and the likely rival comes just after a move. So a site asks once, and the site that is asked notes
in its log that the other writes this simulation. Only then do both ask at every step. On a busy machine with a
35 ms round trip, a step took 23 ms alone and 48 ms with the simulation at both sites.

Steps saved during a cut are compared afterwards, each site going through its own new ones. Marking
unchecked steps in the log was the first idea, but misses two commits that cross. The comparison keeps its
place only in memory, so a new janitor goes through overlapping simulations again.

## Expired keys

Nodes forget a field's digest with its bytes, so a rerun cannot be told from a replay. Both are saved.
The price was that a retry which came after its step had expired was saved and announced a second time. That
looked too rare to matter, until the simulator showed it in 3 of 375 seeds: a part completed its step, the reply was lost for
14 s, the step lived for 4, and the client's own retry was told `pending`.

| Option | Why not |
| --- | --- |
| Keep digests of expired steps for a while | Someone who sends the same files again on purpose wants them saved |
| A retry says how old its call is | A first attempt that waited in a paused gateway's socket has no age, and can come last |
| An idempotency key on every upload | Chosen. The catalog keeps the steps of the last 10,000 keys, 250 s at 40 commits a second |

It also keeps a retry from undoing a withdrawal or a restart that came between two attempts.

## Corner cases

These rare cases complete [Changing saved runs](../docs/changes.md) in the manual. They describe the lake as it is now.

- If the named fields that have not expired are all superseded or released, `withdraw` gets `NotFound`, unless it has `free` and no `site`. `reinstate` then brings nothing back.
- If an upload that began after a `withdraw` saves or takes over any step, the withdrawal also spares the fields that this upload sent again unchanged.
- With `free`, each site frees its part of a step once that part has no readable field. But the step is freed nowhere if that would end a withdrawn field which the call does not name, while any site has a readable field of that step and ensemble member.
- If another site keeps a readable field of a step and member for longer than any copy of a reinstated field would last, all the reinstated field's copies get that expiry.
- A correction lasts as long as the field that it replaces even if that was extended while the correction was being saved. While a silent site has yet to confirm that, `release` of the correction gets `Unavailable`.
- While a site that has had steps of the run is [out of `hosts.yaml`](../docs/operations.md#removing-a-site), a correction succeeds and can be released, but does not expire, since that site may return with a later expiry. The same holds for a correction that the site had yet to confirm. The rest of its step at that site stays with it, and so do the copies that are made of it meanwhile. To delete such a correction, withdraw it with `free`.
- Attempt 1's withdrawn `msl` stays withdrawn while its step has a new `2t` from attempt 2, but an unnumbered `msl` comes back.
- For `withdraw(site=)` and `reinstate(site=)`, one rival among the fields that are named for a time is enough, and two withdrawn versions count as rivals. For `reinstate(site=)`, so do the same bytes that were saved separately on both sides of a cut.
- A copy that is released may itself be lost.
