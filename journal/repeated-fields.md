# An upload's unchanged fields are its own

## The problem

A rerun keeps the saved fields whose bytes it repeats. The catalog knew only which fields an upload had stored, so two rules took a part of an upload for the whole.
A withdrawal spared a later rerun's new fields and hid the others ([995](bugs/995-withdrawal-races-a-rerun.md)). A retry was refused for them ([996](bugs/996-saved-upload-gets-conflict.md)).

A withdrawal looks at every site, looks again as of that snapshot, and then gives its order. An upload can commit at any site until the order arrives there, so no look can be the last word.

## The options

Only the last was built, so the others have no numbers.

| Option | Why not |
| --- | --- |
| The withdrawal takes the rerun too | A call that was held up, and given up by its client, could hide a good rerun much later |
| Save unchanged fields anew | Subscribers would hear of every resent field, and its copies would go |
| The withdrawal locks its steps at every site first | If its gateway dies, either ingest waits or safety rests on a timer |
| The withdrawal looks once more afterwards, and reinstates | Readers see half a step meanwhile, and for good if its gateway dies |
| An order that exempts fields from one withdrawal | Sites and subscribers rely on the highest order deciding |
| **The upload's site answers the withdrawal with an ordinary reinstatement** | Chosen |

## How it works

- A commit that saves or claims anything notes its repeated fields, with its entry and its upload's key. A copy or a mere replay does not, since a late withdrawal must take those.
- A withdrawal's second look leaves out what was repeated since its snapshot. Its order carries that snapshot.
- A site that obeys the order reinstates what it has repeated since, in the same entry. It holds all of that upload's fields, so no read finds half of them. Subscribers hear the withdrawal and then the fields, as if the withdrawal had come first.
- That reinstatement may outrank a second withdrawal, which did see the upload. The site then gives that one again.

A note takes 24 bytes for each range of steps and each part, and an upload that repeats nothing has none. No call between sites was added.
Notes go as their steps expire, except in a stream with hidden fields, since a released field may still be withdrawn elsewhere.

## Checks

`tests/simulations/races.py` holds a call up at one point in the simulator, and makes others meanwhile. 25 of its first 32 races failed before the fix.

## Wrong guesses

- It looked like a fault of attempts. Corrections and added variables had it too.
- Reinstating only what the withdrawal itself had hidden fails if its retry comes in the same news. The site now works out which fields some withdrawal is still meant to hide.
- Reading a site at its first mark plus later orders seemed safe. It is not if an upload came in between ([998](bugs/998-read-across-a-rerun-and-a-withdrawal.md)).

## What is left

An `ingest` that goes in several batches is several uploads, and a withdrawal may fall between them. If the order is given before the rerun is known, other sites may lose their copies of the repeated fields, as they would have had it come first.
