# A second look at clocks, snapshots and full sites

The fixes for wrong clocks, restored snapshots and full sites were read by someone who had not written them, and tried with other
inputs on real local clusters. All ten reported cases passed unchanged. Each run below was made once, with default settings unless it says otherwise.

## What was found

| Fault | How it showed | What was done |
| --- | --- | --- |
| Small jumps of the clocks were each believed | Eight jumps of 50 minutes, 3 s apart, deleted steps that had five hours to live | Believed jumps add up: see [the site's time](the-sites-time.md) |
| While a jump was doubted, a node stamped what it put aside with an old time, so it would be freed when the doubt ended | By reading | Without news of the site's time, a node errs late |
| A full site could not repair one disk of a machine that has several | Four machines of four disks, with `repair_after` at 5 s: 24 shards were still missing 40 s after one disk was killed | A domain of four or more disks keeps one disk's worth free. None was missing then, and the site held 107 MB in place of 147 |
| A full site of three nodes freed nothing once one was lost | Half the steps expired, and 70 s later no byte was free and status showed no failing job | Such stripes are sealed again as two copies, and as three when a disk is back |
| After a power cut that one machine of three did not survive, nothing said what etcd waited for | Every call, and status, gave a refused connection to whichever member was asked last | The gateway asks the supervisors, and names the silent one |
| One machine could be two failure domains | Only one of a host's three nodes was given a `domain`, and `federation init` gave the others the host's name | They share the one that is named |
| A RAM disk with ext4, and an overlay on tmpfs, passed for fit file systems | By reading. The tests list made-up mounts | Both are refused |

A domain of two or three disks still keeps no room for one of them, since that would be a half or a third of the site.

The two copies wait for `repair_after`. Sealing at once would throw away the third copy of a node that is only rebooting.
We thought of sealing three shards and leaving one unwritten, but a stripe counts as sealed only once all its shards have been checked.

## What held

| Tried | Result |
| --- | --- |
| One machine alone, or one of two, restarts 30 days ahead. All three restart 30 days behind | No step was lost, whether it was saved before the jump or during it |
| With etcd, one machine goes back to a snapshot, a second was down for the last steps, and the third starts 45 s late | The site waited. With only the third's node late, it served, and called those steps unreachable. All were read afterwards |
| With an embedded catalog, two machines of three go back, and the third is late | It waited and named the node. All steps were read afterwards |
| One node of seven is down for 85 s, and the gateway restarts meanwhile | Nothing was rebuilt. Within 15 s of a second loss the stripes were, and after a third every field was read |
| A full site of six nodes loses a tenth of its steps to expiry, or half of them and a node | It freed their room, and took a new step |
| The embedded catalog's header, middle or end is overwritten, or it is cut in half or deleted, with `scrub_pause` at 2 s | It was rebuilt within 7 s each time. Damage to its write-ahead log lost no step either |
| Four readers over TLS, with connections renewed every 200 kB and no retries | 120 downloads were exact |
| An outsider gives a grid file before a project's fields, another project sends it too, and the outsider tries to replace or withdraw the admin's | The member got a refusal or the right cell |
| The operator's tutorial, as typed | It worked, and no gateway was shown as down |

## What was left open

**With etcd, snapshots of several machines can lose acknowledged steps.** Five machines had etcd on three. Those three went back to a snapshot, and the
other two started 45 s late. The site served after 30 s, called ten steps absent, and used their sequences again. To the gateway this looks just like a
power cut after which two nodes stay dead. The only sound rule is the embedded catalog's, which is to wait without limit. On a large site
that would make most power cuts need an operator, so the rule was left at first. It has [since been changed](retiring-nodes.md#with-etcd).

These were found by reading. Both have since been fixed, [ZFS last](bugs/129-wide-stripes-unnamed-shards-and-zfs.md):

- A lost field that is sent again is acknowledged once two of its volume's nodes have it, even if they share a machine.
- A virtual machine's shared folder (9p or virtiofs) passes as fit, and so does ZFS with `sync=disabled`, which no mount option shows.
