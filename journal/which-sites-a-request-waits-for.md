# Which sites a request waits for

**The problem.** Every request waited for every site. One that held nothing and lost its nodes made each point take 5 s, and a slow link slowed all points.
While any site was silent, a request that left a key out was refused, even for a run that was never there.

**The bound.** A request must hear every site that may have acknowledged one of its fields, so it costs one round trip to the farthest holder. Other sites need cost nothing.

**What was chosen.**

- A site already surveyed all others before its first step of a run, and they logged it as a writer. Those entries, the runs' records and the summaries now make an index of holders, by the words of default names. Writes gained no call.
- Every site is still asked at once. A site that is no holder gets 0.1 s, and 0.1 s more once the holders have answered. It is then judged as silent, and is not asked until a call in the background is prompt. If anything is missing, it is waited for after all.
- Each gateway keeps the summaries on its disk, and takes a sibling's if that is later. Left-out keys are filled in from them.

**A first write behind a cut.** Lynx acknowledges it without telling Orca, and the link may return a moment later. Nothing that Orca remembers can rule that out, unless leases make safety rest on clocks.
So memory only decides who is waited for. An answer either heard Lynx during the request, or names it. A site whose link has come back is also waited for until its summary has been fetched.

**The option that lost: ask only the holders.** We measured it by naming the holder in `site`, with eight sites 60 ms apart and a run at the entry's own site. Three alternating trials each, on a busy machine:

| | Median wait | The lake's CPU for a point, above idle |
| --- | --- | --- |
| All eight are asked | 74 to 79 ms | 15 to 17 ms |
| Only the holder | 6 to 9 ms | 2 to 8 ms |

That is a large gain, which we left. Every ordinary answer would have had to name seven sites as unheard, and its filled-in keys, so the mark would mean nothing. Its snapshot would serve no other request, and older clients could never have it.
The main job reads from all three sites in any case. At eight sites it is worth another look: one cheap question, shared by all waiting requests, could stand for the seven results.

**Other options that lost.**

- Summaries in the catalog's log would survive the loss of every gateway's disk. But they change every 2 s and can have many megabytes. What must not be lost, that a site has begun a run, is in the log anyway, and no key is filled in while a summary lacks such a run.
- Going on from a kept summary, in place of fetching it anew. A site that was created again may use the same numbers.

**Figures.** `python -m benchmarks.site_trouble`, at 30 points a second, once each, on a machine with a load of 60 to 120. The release's trials took 20 s, and ours 60 s.

| The eighth site | Release: missed of 600 | Missed of 1,800 | p99 of the quiet minute before | p99 |
| --- | --- | --- | --- | --- |
| Killed | 566 | 0 | 107 ms | 121 ms |
| Paused | 576 | 0 | 115 ms | 132 ms |
| Without nodes | 560 | 0 | 143 ms | 149 ms |
| 2 s away | 0, with a p99 of 2,053 ms | 0 | 152 ms | 211 ms |

The misses are ended by filling in, and the waits by passing over. In trials of 8 s the p99 is 210 ms, since the first 0.2 s of a fault are then over 1% of the requests.

**Wrong guesses.**

- A summary's schedules looked good enough to say which dates a site had. They are told only when a stream's length doubles, so a key could have been filled in against a known rival. Summaries now give each stream's last step.
- Matching names by their words missed synonyms that have an underscore.
- A snapshot first used the silent site's latest summary, and so was refused once that site began another run. Its mark now says that keys were filled in.

**What is left.** A request that names no run waits for every site that holds anything. A site stays a holder after its copy has gone. A holder that falls silent costs 3 s until heartbeats notice, even if a copy is nearer.

## Left-out keys need every site

**The problem.** While a site was silent, a left-out key was filled in from its last summary, and the answer was called whole. Five tests then got whole answers that were refused, or different, with the site up ([2027](bugs/2027-silent-sites-rival-run-unseen.md) to [2031](bugs/2031-restored-site-fills-in-past-known-run.md)).

**The wrong guess.** Naming the site and the keys in the answer seemed enough. But programs test `partial`, and nothing else.

**The option that lost,** by reasoning alone. A receipt could wait until the other sites have the summary. That mends steps saved just before a cut, but nothing can tell of those saved behind it.

**What was chosen.** A left-out key makes the answer incomplete while a site is silent, and the error spells out the keys to add. A request with every key stays whole, unless the site is known to have a rival or another grid. A mask's keys follow the same rule.
A snapshot whose mark vouches for a site is still read as it was. Only a closed site's account now gives such a mark.

**What it costs.** One dead site refuses every request that leaves out a key, as in 0.3. Such a request also waits for the slowest site, and up to 0.2 s longer if that site was first passed over. We did not measure it again.
