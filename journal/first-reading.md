# A first reading of the architecture page

Can a newcomer explain the system from [the architecture page](../docs/architecture.md) alone? A reader that had seen nothing
else of the project read it once, wrote down its explanation and its guesses, and then checked both against the code.
**The reader was a language model**, asked to read as a storage engineer. A [second reading](#a-second-reading) followed later.

It had the order of a commit, the condition for freeing copies, and the rebuilding of a lost store right.

## What the reader got wrong

| It believed | In fact | Why |
| --- | --- | --- |
| Reads go on while the store is down | They stop within `site_deadline` | The page spoke only of a store that is empty, damaged or behind |
| A replaced disk waits for `repair_after` | Repair starts at once | Failures were spread over three sections, one of them about slowness |
| A step always has three copies | Two, if only two nodes answer | The page said so of the log alone |
| The log replicas are a fixed three | Nodes take turns, every 4,096 entries | "Three nodes, the log replicas" |
| Sealing reorders whole fields, as 4+2, and needs over three nodes | It puts each cell's values together, and the code follows the site's size, from 1+2 | "In time order" is true of a volume too, and no code was named |
| A dropped volume's bytes stay until all its stripe has expired | Sealing again frees them sooner | The row gave one of the two ways |

It read some thirty phrases twice. Most had a word left out ("and log entries its whole failure domain"), a pronoun with two
possible owners ("when the log outgrows it"), or a word with two meanings: step, run, and entry.

## What the page got wrong

| It said | The code |
| --- | --- |
| A home outlasts restarts, and passes to a forecast's next run | Only while the last volume has copies (`Volumes._predecessor`), and a pause of seconds gets it sealed. What keeps a series together afterwards is `choose_shard_disks`, which the page left out |
| A read catches up by asking the other gateways | Only with etcd, and not in any doubt. Otherwise it reads the store |
| A commit compares with the other sites | With those that answer. As written, it contradicted a cut-off site's ingesting |
| "Each time" a new era begins, after a sentence about rebuilding | Also at a gateway's first change after it starts |
| A checkpoint is taken when the log outgrows the state | Also after 10,000 entries, or a second's worth of replay |
| The folders of `gateway` | It left out `simulations` |

The page gained one table of failures. It lost the word "layout" as a term, and the limits that another page gives.

## A second reading

After direct writes, sibling reads, spread replies and joined tiles had been built, another model with no knowledge of the code read the
README, the architecture page and [the sealing page](../docs/sealing.md). It had a small step, a point, a volume's life and the loss of a
node right. For the newer paths it had to guess:

| It asked, or guessed | In fact | The page now |
| --- | --- | --- |
| How can the gateway index a large field that it never sees? Who makes the other copies? | The node indexes it, and the others fetch it from there. The page said that `upload.py` indexes each field | Has a paragraph on deposits, and an arrow from the client to the nodes |
| Why is asking the other gateways enough? What is "any doubt"? It missed that a gateway might be unknown to the reader | The catalog lists the gateways, and a new one delays its acknowledgements | Has a section, "Why a read is fresh" |
| Why do reads stop 3 s after the store, if they do not use it? It guessed a lease | The list is relied on only that long. With SQLite there is no such time | Says so in that section |
| Who puts together a basin that spans shards? It guessed the site's gateway | Right, but the page gave no reason to think so | Says so |
| Nothing suggested that replies have parity | A short reply between sites goes over six connections | Says so |
| What does a cut link do? | It was under "a site stream" | Has a row for it |
| What becomes of a volume that expires before it is sealed? | It is deleted | Says so |

The journal's index still said that every read goes through the store, which had been true for an hour and a half.
To make room, the page lost how a replica set's new node is chosen and two figures of hedging.
Nobody has read the page afresh since.
