# Telling subscribers of versions by their identity

**Problem.** A log said that a change saved, copied or hid some fields, but not which version. The merge guessed that from times,
checksums, and what could still be read. So an expiry changed what a late subscriber heard ([772](bugs/772-late-subscriber-hears-a-move.md),
[821](bugs/821-reinstated-copy-announced-after-expiry.md)), and each fix added a case ([822](bugs/822-reinstated-beside-the-same-bytes.md)).

**The rule.** A version passes through stages: saved, then each order by its name, then superseded. A subscriber has the version if the
furthest stage that it has heard, in any log, shows it. A change is an event if it turns that over. A copy is the stage "saved" again,
and a second site's withdrawal is the same order again, so neither is news. Positions and cursors keep their form.

## Two versions side by side

Behind a cut, two sites can save one field, with equal or different bytes.

| Option | Why not, or why |
| --- | --- |
| Tell only the first, as before | If the first expires, the lake serves bytes that the subscriber was never told of |
| Keep a digest for each field that was saved behind a cut | The other site saved its field before the cut, and has none |
| Give the second the first one's identity, once they prove equal | Orders on their way name the old one, and a restart may hide only one of the two |
| **Note that they are equal, and tell all others** | Chosen. The sites compare such fields anyway. A subscriber that comes first has them do it at once |

Versions that one order or restart hid count as one, since they may have gone before anyone compared them.
Their one withdrawal first named the site that had saved first by its clock. In 9 of 400 histories of jobs side by side, that was not the site of the step that was told.
A position does not say which of two heard saves was the news. So the second is now passed over together with its withdrawal, which leaves the first one's.
Telling each by itself would also name the right site, but would repeat equal bytes. [It is now done](bugs/1880-a-gone-rival-is-never-announced.md), with checksums to tell which are equal.

A release may rely on the other site's version before the sites have compared the two. It has compared them itself, so it leaves the note.

## Which version is older

Versions that were both gone came in the order of their sites' clocks. With clocks 14 s apart, 5 of 3,000 histories told two versions with no withdrawal between.
The clocks put a correction first for one field, while another field of the same two changes needed it last. The merge took that for jobs that had replaced each other's fields, and chose by chance.

| Option | Why not, or why |
| --- | --- |
| Store each version's predecessor | A site behind a cut does not know it, and every save would pay |
| **Go by the first order that names each version** | Chosen. A version is hidden before the next is saved, and an order's stamp is above all that its site has heard |

Clocks still order versions that no order names. If changes then wait for each other, the merge first drops what the clocks say.

## Keys

| Option | Why not, or why |
| --- | --- |
| One event for each set of fields that lists can name | Every ordinary step, with surface fields and levels, would come as several events, and no sequence could resume it |
| A list of fields beside the key | `extract(event.key)` would stay wrong |
| **A request key, `only`, that names combinations** | Chosen |

With `only`, no change needs several events. They stay for changes to part of a step, since programs may read a withdrawal's lists themselves.

A gateway of format 4 ignores `only`. A first guard refused reads at sites that had no newer gateway, and missed sites with one of each.
Each such call now says that it needs format 5, so the older gateway refuses it and the newer one answers.

## Checks

- A model of three catalogs draws saves, copies, releases, orders, equal bytes and expiries. Live, lagging and late subscribers must hear the same of each field.
- Splitting a key by all the fields that a subscriber has made several events of a step that was saved again after its expiry. The simulator found that.
- Letting every order wait for the copies of its version told a correction too early, if the copy had both. The reference model found that.
- Logs of format 4 have copies with no original. A first guess, the last original that was saved before the copy, repeated a field in 6 of 150 histories
  of the earlier model, because a site sends no times for changes that were heard. Going by how each version ended as well left none of 400,
  but more seeds showed that [the times themselves were needed](bugs/1002-copy-of-format-4-changes-its-original.md).
- Catching up on 6,000 steps at two sites took 0.56 to 0.65 s of CPU before, and 0.66 to 0.90 s after, in three runs on a busy machine.

**The folder did not get smaller**, as had been expected. The merge itself lost a tenth. The refusals, `only`, the comparison, and cursors that outlive a site added more than that.
Gateways of format 4 still need each entry's old form.

A look at a run with several logs still sends each whole log, packed. The rule needs only the changes of the steps that are being told.
