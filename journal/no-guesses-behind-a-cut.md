# No guesses behind a cut

## The problem

An upload's claim hid the lower attempts' fields at every site, also at those that it could not ask. The uploading site judged part of a step, and each returning site judged another part.
Eleven bug pages came from that, several of them from earlier fixes. Six scripts on real processes still lost acknowledged fields by it, and three more called a mixed step whole.

## The decision

The [manual](../docs/attempts.md#uploads-behind-a-cut) has the rules. Behind them are five choices.

1. **A takeover is an order that names versions,** like a correction. Claims only rank keys. An order reaches copies on their way, and nothing else.
2. **A field keeps its own attempt.** Mostly its key's claims say which. Where a claim comes from an upload that never saw the field, the stream notes the exception.
3. **The catalog suspects, and a gateway acquits.** News of an unseen upload marks rivals and `mixed` fields in the same entry. Background jobs then compare bytes and end the marks. A delay can thus refuse an answer, but never make it wrong, and taking news needs no other site.
4. **A restart carries 64-bit fingerprints** of what its attempt has saved in the range. The top 20 bits follow from the time alone, so a site reads digests only for those steps.
5. **`reinstate` decides what would mix,** since it hears every site anyway. A takeover need not end anything in advance.

## What was weighed

These were worked through on paper, and not built.

| Option | Why not |
| --- | --- |
| Refuse only steps that a silent site is known to hold | News lags, and the old job writes on behind the cut |
| Refuse every numbered upload while a writer is silent | A job could not leave a dead site |
| Let claims hide at the sites that were asked | It misses a copy at a silent site, and takes a field that was saved after the answer |
| Keep one attempt for each key | `restart` with attempt 2 would spare attempt 1's rival, and halves of two rival steps would pass for a whole one |
| Keep each version's attempt in the run's record | One silent holder would lower it for all copies |
| Find mixed steps in each answer | A request for one variable would be whole, and the lazy view asks for each by itself |
| Find them from claims alone | A step would stay `mixed` after the stray job's fields were withdrawn |

## Wrong guesses

The first plan put orders through the uploads' fence to make them serial. That fails for [a reason of its own](bugs/1710-racing-orders-swap-halves.md). Only [NetCDF twins](bugs/1716-upload-races-a-reinstated-twin.md) need the fence.

The first version compared only readable fields. It kept the year's copy of [1621](bugs/1621-restart-hides-a-replayed-copy.md), but subscribers heard the step twice once its replay had expired. Hence the [checksums of expired steps](bugs/1709-lost-or-expired-field-counts-as-different.md).

## The cost

- While a known writer is silent, no upload replaces a field or joins another attempt's step.
- A job that moves behind a cut without `restart` leaves rivals.
- Each upload that replaces fields adds an order to the run's record, and tells the other sites before its receipt. A job that calls `restart` first pays neither. This was not timed.
