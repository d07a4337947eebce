# After a power cut

## The problem

[No rule can tell a power cut from a restore](log-holders.md#what-no-rule-can-do), so a site that restarts as a whole waits for every disk. With 720 disks some disk is nearly always dead.
The only ways on were to edit `hosts.yaml` and deploy, or to have set `never_restored` for good. In a trial of 60 nodes with 720 folders and etcd, with one machine and three more disks away, nothing was served in 75 s. With `never_restored`, all was exact after 32 s.
So the rule of that setting is enough, and what was missing is a way to give the word once.

## The operator's word

| Option | Verdict |
| --- | --- |
| `site create` asks for the promise, for the holders and etcd's members alone | Proposed after the trial, and not built. A promise that is made years before a restore is forgotten by then |
| A file on each gateway and supervisor, like the order to create a site | It needs a login on several machines, and a file that is left behind or restored gives the word again |
| A word that gateways remember until they believe the catalog | If the site stays down, someone may restore it the next day under a word that still stands |
| **The word holds while one call to one gateway runs** | Chosen. Nothing is stored, so nothing must lapse |

The gateway applies the rule of `never_restored` for that time, and asks a supervisor for single rounds in which a majority of etcd's members will do.
The other gateways need no word. Once one believes the catalog, its heartbeats confirm the holders and etcd's members, and that is the usual proof.

A gateway without a catalog cannot check a token against the revocations. So the call carries a key that is derived from the lake's secret, as `catalog move` does. The key names a number that the gateway drew and that is used up by the call, so a recorded call cannot be played again.

The command refuses if holders in two failure domains are away, since an entry is acknowledged once two have it. An intact store would have that entry too, so the refusal is stricter than the word needs. We kept it, since it is the rule that the restart trial has tested.
With etcd, the holders are known only once it runs. So a refusal may leave two members running, which changes no data.

## Disks that were dead or drained

A first fix of [1822](bugs/1822-drained-node-keeps-a-site-down.md) passed over drained disks, and was taken back: the drain may have been undone after the snapshot, in an entry that only this disk kept.
Now the log lists the disks that are *written off*, and such a disk gets no spare copy until an entry has taken it off the list. So the first entry that a restored catalog lacks is never on a disk that this catalog has written off. That entry is what the [argument](log-holders.md#the-argument) rests on.

One case changes. A disk is written off, snapshots are taken, the disk returns and keeps spare copies, and then every other disk goes back to the snapshots while this one is dead again. The site used to wait, and now goes on from the snapshots.
No lake that starts without a dead disk can avoid that. Every process finds the same bytes and the same silence as after a plain power cut in which the disk had never returned.
Barring a returned disk from the log for ever would keep the promise's old words, and lose the same steps, since the restore would then have left no copy at all.

A disk is written off after `repair_after`, and not after the 30 s that replace a holder, so that a snapshot seldom lists a machine that is only rebooting.
If any disk that answers is not the one that the catalog has at its place, all are awaited as before, since the missing disk may be in the dead machine.

## Expiry after an outage

After an outage a site's [steady time](the-sites-time.md) is behind its clocks, just as after a jump of the clocks, so a rolling archive fills.
Other sites' clocks are no evidence, since one time server may mislead all. But their times for expiry are counts that never stopped. Each heartbeat between sites now carries that time, and a site takes it over as far as its own clocks have come too.

It needs most of the other sites, which in a lake of three is both. With just one, a site that was created under a wrong time server could confirm that server's time to a site that has data.
A lake of one site, or one whose sites were all down, still needs `accept-clocks`.
