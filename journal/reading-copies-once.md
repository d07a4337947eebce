# Reading a copied run once

**The problem.** Both sites sent every value, and then every field's digest, which they looked up one by one. A point of a copied run cost 50 times the CPU.

**The bound.** Every holder must be asked, since it may have a rival or a later order. So the least cost is one read, and one plan at each further holder, in a single round trip.

**What was chosen.** The entry gateway tells each holder which times the nearer sites are thought to have. The holder plans all its rows, gives their versions, and reads only the rest.
The judge takes the nearest copy. If it needs a row that was skipped, that site is asked again. This one rule covers a wrong guess, a lost field and a site that fails midway.
Digests are compared only where versions differ, and pairs that were found equal are remembered.

**Options that lost.** None of them was built.

- Listing first and reading afterwards needs no guess, but costs a second round trip whenever a copy lags.
- Planning here first would make the guess exact, but only if this site has the copy.
- Guessing from overlapping dates alone would cost a round trip to runs whose members or parameters are divided between sites. So a guess needs a stream with another site's versions.

**Figures.** `python -m benchmarks.copied_run` gives the lake's CPU in ms for a point of about 11,000 fields, with new dates each time. The machine was busy, so compare within a row.

| | Single, at Orca | Copied, at Orca | Single, at Lynx | Copied, at Lynx |
| --- | --- | --- | --- | --- |
| The release | 8.3 | 421 | 9.7 | 419 |
| Versions from an array of all steps | 6.7 | 7.7 | 6.8 | 8.0 |
| The same, with 40,000 fields | 8.4 | 11.1 | 9.4 | 10.2 |
| Versions from the catalog's rows, three runs | 6.1, 6.3, 6.6 | 6.7, 7.0, 7.7 | 6.3, 6.7, 7.3 | 6.9, 7.1, 7.7 |
| The same, with 40,000 fields | 8.7 | 9.2 | 9.4 | 9.4 |

The last two rows alternate every 50 requests, and the two before them every 300. A run of the final code that alternated every 300 gave 4.8 and 5.9 at Orca, which is 1.23 times.
With a copy, no values crossed the link. What is left is mostly the far site's plan, whose slices are never used.

**What is left.** A guess has one span for each run and site. If a copy has a hole in the dates asked, the far site sends those variables whole, and the first such request in each minute takes a second round trip.
