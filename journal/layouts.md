# Layouts, and decisions apart from effects

**Problem.** One `copies` set the data's copies, repair's target and the log's quorum, and ten files read
`Volume.nodes` on the assumption that each holder has everything. Repair would have evicted the shards of an
erasure-coded volume as surplus. The janitor decided between awaits, and emptied two sets inside the catalog's state.

**Layout.** `layout/base.py` asks a volume three things: where to read, what is lacking, and how to repair (grow,
refill, shrink). `Site.layout_of` is the one place that picks the kind. The deletion rule is stated in the same
terms: a copy may go only when `lacking(verified disks)` is 0.

| Option | Verdict |
| --- | --- |
| Store the layout in each `Volume` now | No. With one kind it would only be a format change, and raising a site's `copies` would stop applying to old volumes |
| Make a layout for every volume of a read | No: it would be Python for each volume on the read path. Routing groups volumes by their tuple of disks, and asks once a group |
| Repair as one plan | No. Whether to shrink depends on what the fills answer, so it is three pure steps with effects between them |

`read_from` still says "any one of these". A layout with shards will have to route by cell, in `reading/routing.py`.

**Health is a snapshot.** Placement and repair take a frozen `Health`, with each disk's timers already turned into
flags, and placement takes its randomness as an argument. Tests state a case as data.

**The janitor only reads the state.** Closed volumes are the difference between two looks at the open set. For expiry
the state keeps the last entry that shrank each volume, in order, and a janitor asks for those since its last look. A
queue of events would have needed someone to empty it on every gateway that is not the janitor.

**The log's quorum** is `log_copies` and `log_quorum`, which only `catalog/witnesses.py` reads. They still equal the
replicated layout's numbers, since gateways of the first release count on that during an upgrade.
