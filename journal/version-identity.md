# A saved version has one identity

## The problem

Until format 4, nothing said that two sites' fields were one version. A withdrawal was a separate order for each site, in that site's own numbers, and a move was a withdrawal at one site.
So the lake guessed. `reinstate` ranked versions by clocks, and took a lost one for the best sound one ([204](bugs/204-reinstate-serves-a-replaced-field.md), [673](bugs/673-reinstate-prefers-a-lost-copy.md)).
A copy could not tell an expired original from a hidden one ([777](bugs/777-copy-never-gets-ahead-of-expiry.md)), and 40 of 148 reads during a withdrawal had half a step ([770](bugs/770-withdrawal-at-two-sites-seen-half-done.md)).

## The identity

| Option | Size | Why not |
| --- | --- | --- |
| A digest of each field | Gigabytes for a site's 100 million fields | The catalog is in memory. The same bytes after a withdrawal would be the withdrawn version. |
| The stream that first saved it | Nothing for a site's own fields | A subscriber could not tell from its position whether it has heard a copy's original. |
| **Site, log, era and number** | 20 bytes for a regular run, or its copy | Chosen |

Only the last was built. The era is there because a restored catalog uses its numbers again.
Mirrors and reads can compare whole timelines by these rows, without a digest.

A copy from before format 5 has no known original. It gets an identity of its own, marked as untraced, and is compared by digests.

## Orders

One call makes one order for each run, which names versions. Its rank is one above all that the sites knew, so no clock decides between a withdrawal and a reinstatement.
Every site must confirm it, even one without the fields. That is what lets a site supersede a withdrawn version when it saves the key again, behind a cut too, without asking anyone.
The price is that nothing can be withdrawn while a site is silent, where `site=` used to be a way round.

A write token is for one site. With `site=` gone, only an admin could have withdrawn a copied run. So its owner needs just one of the sites, as for a restart, unless the call frees bytes.

Three ways to keep a read from seeing half an order were weighed:

| Option | Result |
| --- | --- |
| Tell the lagging site, and read it anew | Tried earlier. Each read brings newer orders, and 9 of 40 reads gave up on a live site. |
| Mask the fields at the entry gateway | Not built. It cannot add the fields of a reinstatement. |
| **Read the lagging site at its first mark, plus those orders** | One round, and the snapshot repeats it. |

## Releases

A lock across sites would block behind a cut. Instead the keeper logs a promise, and a site's release is turned down if it has made a promise since it began, or its steps were extended.
Two that race are both turned down, wait a random time, and one then wins. The seeded test of three racing releases fails without either condition.

A released step expires at once, and not after `keep_aside`: the other copy has just been read, and the caller wants the room. Snapshots that read it are then refused.

## Cost

For 100,000 steps of two variables at two sites, in one process on a busy machine, a withdrawal took 8.7 s, a reinstatement 13.7 s, and a release 15.5 s without reading any bytes.
An order was 150 bytes in the log. A release with another expiry for each step was 0.94 MB, so one call cannot release more than about 440,000 such steps.
The entry gateway runs Python for each step. That is not on the read path, and was left.

The source of these parts grew from 2,349 lines to about 3,400, without the frozen rules. Releases, the identity and the second read are new, and outweigh what was deleted.

## Wrong guesses

- Every commit looked through all of its run's orders. After 10,000 withdrawals a step ran 17 times the lines of Python, so their times are now kept in an array.
- `omit_defaults` was expected to leave a record's new, empty fields off the wire. It does not for arrays, and the previous release refuses longer ones.
- Withdrawals still counted as possible moves. In 4 of 12 runs of a test with many reinstatements, an answer then differed from its snapshot. By reading, a reinstated step passed for a late arrival, and its site was given up.
- A release also freed replaced steps ([840](bugs/840-release-frees-replaced-steps.md)).
