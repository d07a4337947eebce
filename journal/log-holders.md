# Keeping the log on a few machines

It replaces [retiring nodes](retiring-nodes.md).

## The problem

Any node could be given any entry of the catalog's log. So a site that had restarted as a whole waited for every node, since a silent one might hold the only trace of steps that the rest had lost to a snapshot.
If one machine in a hundred and one disk in a thousand do not survive a power cut, a site of 60 machines and 720 disks waits for an operator after 73% of them. With five holders that is 5.4%. The rates are guesses, and the ratio is the point.

## The rule

The catalog names the **holders** of its log, which are five disks on as many machines. Every entry and checkpoint goes to all of them. As before, it counts once three have synced it, or two in two failure domains if no more answer.
An entry that names new holders is itself synced on the old ones.

## The argument

This was written before the code.

**What was promised.** The store and any number of disks may be emptied or set back, with or without a sign. The site still does not go on past an acknowledged entry while one disk that synced it has it, even a silent one.

**Why that still holds for the holders.** Let S be the state that a starting gateway has, from the store or replayed from the nodes. Suppose that later entries were acknowledged, and let e be the first entry after S.

1. Whoever synced e had applied exactly S. So e went to a quorum of the holders that S itself names, whatever e or later entries say about holders. No joint quorum is needed, because the store orders the entries, and each is synced before the next is placed.
2. A disk that has synced e reports an index past S from then on, since trimming leaves a floor. If it answers, the store is seen to be behind, and is rebuilt.
3. So S is safe once every holder that it names has answered. It is also safe once the holders that have not kept running are too few for a quorum, since then one that kept running has e.
4. No other disk counts towards e's quorum, so its silence hides nothing while one holder keeps e.

| What else can happen | Why it is safe |
| --- | --- |
| A holder leaves the config | As before, that is the operator's word that its disk is lost. Another holder has e |
| A holder is emptied | Its disk may be in any machine, so every node is awaited |
| A quorum of holders is blank, silent, or visibly a copy | e may be gone, and may have named other holders. So every node is awaited. A rebuild refuses, and names `rescue` |
| A holder's disk changes places with another | Holders are names, so the disk with e may now be anywhere. Any answer from a disk that was enrolled under a holder's name, or that answers under one, shows it. Every node is then awaited |
| A holder is renamed, and is silent | Its name has left the config, and a name that the catalog does not know has come. Every node is awaited |
| Too few holders are left in the config for a quorum, as when all are renamed | Every node holds the log until new ones are named. Writers and starting gateways use one function for this |
| The store's last entry names new holders, and is not marked as committed | It is finished on the old ones, and the doubt is weighed again for the new |
| The store is lost just after a change | A rebuild asks every node that answers, and former holders keep their entries until a checkpoint is on the new ones |
| Two stores | A gateway's lease now counts only holders' heartbeats. The new store must claim those, and need not reach any other node |
| Format 4, beside the last release | No holders are named, so all hold but those that the last release has retired. Both releases then write to, and wait for, the same nodes |
| A rescue | It clears the list, since the holders may be the nodes that were lost |

## When every holder is set back

We first believed that any other node would expose this, since heartbeats tell it the log's index. But it keeps that in memory, and on disk has only the floor of the last checkpoint.
So the store and five machines, restored from snapshots, [lost steps without a word](bugs/1190-holders-restored-together.md) after a restart, though 55 other machines were intact. The last release would have rebuilt or refused, since its entries took turns over all nodes.

| Option | Verdict |
| --- | --- |
| Every disk saves the index that heartbeats tell it | 1,400 syncs a second on 700 disks, it misses the last half second, and it can only refuse |
| One disk of each machine does | 120 syncs a second, with the same two faults |
| A step's own copies carry the index | They are written before the entry, and a withdrawal has none |
| **Two other machines, in turn, also sync each entry** | Chosen. Seven syncs for five, and no new call or record. The site rebuilds itself whole, even with one machine dead |

Spare copies count towards no quorum, so the argument above stands. A commit waits for them as for a fourth holder, which is until they lag.

### What no rule can do

Take a site with a machine D, and two histories that are the same until a time t.

- In the first, the power fails at t. Everything starts again but D.
- In the second, every disk is snapshotted at t. The site acknowledges another step. Then all but D are set back and started, and D is dead.

Every process that runs finds the same bytes on its disk in both, and gets the same silence from D. The clocks can be made the same too, by a longer power cut. So any rule acts alike in both.
If it serves in the first, it has lost the step in the second. If it waits in the second, it waits for D after a plain power cut.

Version 0.3 waited, for every D. Version 0.4 served without the machines that hold no log, and so [lost steps](bugs/1805-restored-holders-forget-steps.md) in the second history.
Now a site again waits for every D, unless a holder or etcd has kept running, or `never_restored` is set. So the 5.4% above holds for no site: it is 73% by default, and 0.1% with that setting.

Only a witness outside the site could tell the two apart. Other sites may have heard of the step, but an acknowledgement must not wait for them, nor a start, since a site that is cut off has to serve.
So asking them would make the loss rarer and leave the limit as it is. It was not built.

## Going on without a dead holder

The same two histories hold when D is a holder. So no number of restarted holders rules out a lost entry, and by default the site waits. A holder or an etcd that has kept running does rule it out, and the site then goes on.

The one other thing that does is knowing that the second history never happens. The setting `never_restored` is the operator's word for that. A restarted holder then vouches unless it is blank or visibly a copy.
Every entry is on two machines, so one may be dead. Two of etcd's supervisors resume from their own logs, as plain Raft would, but never found an empty cluster.
By the rates above, 0.1% of power cuts then need an operator, and not 5.4%. It is off by default, since a wrong word loses steps.

| Option | Verdict |
| --- | --- |
| Sync on three of five, and start with four: [the patch](log-holders/majority.patch) | It serves without any one machine. But it lost acknowledged steps in the simulator's restarts, in two of 45 seeds. With etcd it would also need the supervisors to start from two members |
| Three holders, on etcd's machines | Only 3.3% of those power cuts would need an operator. But two dead disks would stop all changes, where the promise allows any two to fail. A config may ask for it |
| Name holders by their disks' serials | Two emptied holders of three could then never form the quorum that names their successors |
| Ask other sites how far the log had come | A cut link hides just the entries in question |
| **Five holders, all awaited** | Chosen. A site of five disks or fewer gains nothing |

## With flash

An entry costs a hard disk three seeks, and a busy site makes dozens a second. But with no holder on a hard disk, a site stops when all its flash fails at once.

| Option | Disks with each entry | Verdict |
| --- | --- | --- |
| Five holders on flash | 7 | Losing the tier stopped the site, though its deep stripes were whole |
| Three on flash, and two on hard disks that are asked only if those fail | 5 | It [weakened the promise](bugs/3801-a-restore-of-three-machines-forgets-changes.md) |
| The same, with four spare copies | 7 | Not built. Spare copies take turns, so a restore of three machines could leave gaps that only a rescue mends |
| **Five on flash, and two reserves on hard disks of the same machines** | 7 | Chosen |

A reserve is a holder like any other in the argument above, since it may be part of a quorum. It adds no machine that a start must wait for.
But one that has kept running knows only what the last heartbeat told it. So every disk is awaited once all the other holders have restarted, whatever the reserves say.
Hard disks are reserves only if flash gives the site all the holders that it would have without, on as many machines. Otherwise they get every entry.

## What it costs

An entry is synced seven times and not three. Four holders that fail within 30 s stop changes until one returns, starts empty or leaves the config, and five stop reads too. Before, any two nodes would do.
A site that stays in format 4 no longer retires a silent node, nor takes one back.

## How it was checked

`python -m checks.simulation --restarts --seed 1000 --seeds 100`, at e1a43d93, made 200 starts on sites of 6 to 12 disks. 135 served and 65 waited, each with cause.
In 98 seeds disks were dead, in 87 set back, in 44 emptied and in 30 swapped. The store was set back in 47 and lost in 18. Holders had stopped earlier in 63, and the config had named others in 34.

Seed 1037 lost steps. The store and four holders were set back, the fifth holder's disk was moved into a dead machine, and an empty one was put in its place. That looks just like an operator's word that the holder is lost.
The last release would have waited there, for the dead machine, though not if the same disk lay on a shelf. We first left it so, and stopped drawing that case, which weakened the trial. Now a site that restarts with an empty holder waits for every machine, and the case is drawn again.
That costs little, since an operator has already been there to empty the holder. The trial no longer demands that such a site serves while another machine is dead.

Seeds 1038 to 1042 were run again at eb136b15. None lost a step, though the patch above loses them in 1038 and 1041. Two were reported as waiting without cause. The trial asked too much of both, and the last release waits in both:

- In 1040 seven disks of eight were set back. The step in flight at the cut was sent again, and waited for a dead disk that might have its bytes.
  That is right: the step was saved, its other copies were destroyed, and only its digest tells a replay from a conflict. The trial now sends the following step then, which must be taken, with a sequence that proves the refused one saved.
- In 1042 the store was lost, two machines were emptied and a holder's disk had changed places. The site then counts every node, and asks for a rescue, as the last release's rule does. The first promise allows one lost disk beside a lost catalog, and not two. So since 3f660fc7 the trial demands only that no step is lost there.

`tests/cluster/failures/test_restores.py` starts real processes without a machine, with both stores, and rebuilds each store after the holders have changed.
