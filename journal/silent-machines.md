# Waiting for no failure detector

## The problem

With one gateway paused, points waited up to 5.1 s and steps 5.7 s on 21 virtual machines. With a node paused, steps waited 3.2 s.
Each wait was a timer: the client's 2 s of quiet and 3 s for a health check, or the 2.5 s after which a heartbeat fails.

The floor is what it takes to tell late from healthy, and then the call once more. For a point of 0.1 s that is about 0.3 s.

## Each change and its gain

`python -m checks.simulation --waits` gives each point a new client, so none learns from another's trouble. The table has the longest wait in
seconds, over pauses, cuts and power losses of 4 s, on seeds 2 and 3 (3 to 6 in the last two rows). Sites are 60 ms apart, and a healthy point takes 0.1 s.

| Change | A point, gateway silent | A step, gateway silent | A step, node silent |
| --- | --- | --- | --- |
| Before | 4.0, and some refused | 6.3 | 2.7 |
| The client races health checks | 0.44, and some refused | 1.3 | 3.0 |
| A write that lags goes into a new volume | 0.39, and some refused | 1.3 | 0.83 |
| A gateway that was cut off answers 503. A late one is asked last | 0.40 | 1.4 | 0.98 |
| Another gateway's health check takes a new connection | 0.42 | under 0.6 | 2.2 |
| A node that has not answered since it lagged ranks last | 0.40 | 0.63 | 0.58 |

A last case came with a later history. A node fetched a deposit on a connection from before its source had lost power, and a step hung for 1.4 s.
The order now names the source's incarnation.

Sixteen further seeds then stayed within 0.42 s for a point and 0.89 s for a step.
The 2.2 s is not the fault of its row. It is a case that the earlier histories had missed: see [below](#two-marked-nodes-of-four).

## The client

| Option | Verdict |
| --- | --- |
| Shorter time-outs | They cannot tell a silent gateway from a busy site, and every retry would add to an overload |
| Send the request to a second gateway too, within a tenth | Not built. A budget needs many calls, and an analyst makes 25 an hour. Each of 2,000 clients would have a hedge saved up, so an overload would double. Uploads would be saved twice |
| Let the second gateway keep the budget | Not built. When one of two is silent, half of all calls need a hedge, and it would refuse four in five |
| **Race health checks, and move the call** | Kept. A call never runs twice at once. It moves only if its gateway answers nothing while another passes a check, which a busy site does not show |

A move is the retry that the client always made, so an upload stays exactly once by its key. The wait grows with the work that a move would lose.
That also spaces out the checks of a long call, which sends five at most in its first 2 s. Any bytes from the gateway count as an answer, so a busy client sends few.

What it misses is a gateway that answers health checks quickly and requests slowly. Its site's other gateways go round it, but its own clients stay.

## A write

The gateway still has the fields, so it gives them new addresses and writes them again. Failing the upload instead would have closed every volume
that the step touched, and each would leave a short layer of cubes. The one that closes now had a lagging node, and was closed for that before too.
What was written to it is taken back. A site of three nodes waits as before, since going on would save two copies while three nodes may answer.

The first version left any node that lagged. A step of 128 volumes queues that many appends, and the last can lag at a healthy node.
So now the node must also have finished no other write meanwhile.

### Two marked nodes of four

Of two nodes that had lagged, placement avoided the slower. But a silent node's writes are given up after 0.25 s, so it looked the quicker,
and every log entry and new volume went to it again. The wrong guess was that a mark says how slow a node is. It says only how long we waited.

## Coming back

The refusals in the table came after a cut had healed, and the release has them too. Clients reached the gateway before its heartbeats had found
the other sites, so it called them unreachable. A gateway that has reached nobody now answers 503 until they are back, or 3.5 s have passed.

A gateway that was added to a site held its acknowledgements for 4 s after every start. Once that time has passed, it now says so in the list.
Asking the listed siblings whether they know it would be unsafe, since a reader that has just been taken off the list may still be running.

## etcd's leader

Reads rely on the list of gateways for 3 s after reading the store, and read it every 2.5 s. So an election could find them with 0.5 s left. They now read it
every second. Elections took 1.25 to 2.5 s and take half that, which costs twice the idle ticks that [an earlier change](read-cost.md#an-idle-lake) had saved.

## A run's first step

Each volume was opened by an entry of its own, one after another. A field now gets its position at once, and waits for the volume's number only to be sent.

A step of 256 small fields in 128 volumes, with TLS, etcd and four nodes. Seconds, for the second and third run that a gateway sees, in three alternations on a busy machine:

| | First step | Later steps |
| --- | --- | --- |
| One after another | 3.3 to 5.1 | 0.23 to 0.87 |
| Together | 1.5 to 2.4 | 0.28 to 0.63 |

On a quiet machine it is 1.3 to 2.4 s, against 0.3 s for later steps, so the goal is missed. We expected the entries to be all of it. The rest fits
[ecCodes naming each new variable](header-cache.md), at 6.6 ms, though we did not profile it. A gateway's very first step takes 3 to 4 s, also when a writer has just moved to it.
A restarted gateway's first point takes 0.05 to 0.09 s, and later ones 0.01 s.

## Over real TCP

`benchmarks/under_load.py DIR silence --tls --nodes 4 --nside 32 --rate 60000 --ingest 12 --seconds 16`, on one 8-core AMD EPYC VM, in the true-size layout, cold, with etcd and
sites 60 ms apart. It asks only for points. The release holds that rate, and collapsed under the whole mix at 120,000. Each machine is paused for 8 s, and later paused, killed and started.
The longest wait in seconds, as a range over three runs of each, which alternated. One more was thrown away, since a second generator was started on its lake by mistake.

| Silent | The release: a point | A step | Now: a point | A step |
| --- | --- | --- | --- | --- |
| Nothing | 0.35-0.58 | 1.7-2.0 | 0.17-0.21 | 0.73-0.82 |
| A gateway or the janitor | 5.4-5.5 | 6.7-6.9 | 0.40-0.45 | 0.87-0.93 |
| A node | 5.2-11.6 | 4.6-5.9 | 0.38-**0.57** | 0.36-0.44 |
| etcd's leader | 0.49-1.7 | 1.3-3.1 | 0.21-0.27 | 0.74-0.82 |

In one run at 150,000 an hour, points waited 0.49 s at most beside a silent gateway, but **2.1 s** beside a silent node. Steps waited **1.01 s**, and 0.94 s with no fault.

The gain is not all from these changes, since a healthy point has also become twice as quick. etcd's members take 22 to 26 ms a request at this rate, and took 19.

## Left

- A point beside a silent node can take over 0.5 s. A read's hedge waits longer as reads pile up at the node, which may be the cause.
  The next thing to try is to route round a node whose heartbeat is late, and to charge no hedge for that.
- Where the fastest copy of a write takes over 0.1 s, ten times that is over a second.
- A download waits for the heartbeat if a site's gateway falls silent before its first whole field.
- Orders, such as a withdrawal, and subscriptions' polls still wait 5 s for a silent gateway.
