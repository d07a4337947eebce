# The site's time

## The problem

Every process had a vote on the time. A machine with a gateway and two nodes therefore outvoted two machines with a node each.
When it ran 30 days fast for 20 s, every field expired and was deleted at once. A token that it issued while three hours fast
carried a time of issue in the future, and so outlived the revocation of its subject.

## One vote a machine

Processes on one host share a clock, so they share a vote. If the operator gave the host's nodes a failure domain, that is the voter.
A local cluster has one host and stands in for many, so there each process still votes, unless its nodes have domains.

That alone mends the reported case, and no other. A site of one machine has no one to outvote it, a site of two has a tie, and a
bad time server moves every machine together.

## What to do about a jump

| Option | Verdict |
| --- | --- |
| Expire by the new time, but move the bytes aside and offer a command that brings them back | Not built. The steps are unreadable until someone acts, which breaks the first promise. Expiry also erases a step's expiry and drops its volumes, so the way back would have been a second ingest, and a stripe that is only partly expired is rewritten, which has no folder to move. |
| Compare the wall clock with the monotonic one in each process | Blind to a machine that restarts with a wrong clock, which was the reported case. |
| Let the time for expiry catch up at twice real speed | It needs no threshold, but a reboot of ten minutes would delay expiry for ten more. |
| **Note the time in the catalog, count on from the note, and doubt a vote that is far from the count** | Chosen. The fields are kept where they are, readable, so nothing has to be brought back. |

These were weighed by reading the code. Only the last was built.

The count is never ahead of the true time if the note was not, since a gateway starts counting only once it has read the note.
So it is safe to go on expiring by the count during the doubt, and a rolling window keeps rolling.

Our first design followed the vote backwards at once, since an earlier time deletes nothing. But the correction then looks like a jump
forwards, and on a site of two machines 20 s of one slow clock would have stopped expiry for three days. A step that was saved meanwhile
would also have been given an expiry in the past. So a jump is doubted in both directions. Expiry takes the earlier of vote and count,
and new expiries are counted from the later.

A review of the first version reported two holes. Eight jumps of 50 minutes, 3 s apart, were each believed, so steps with five hours to live
were deleted. The note now carries the sum of the small jumps, which fades by a tenth of a second each second. And nodes were told no time during a doubt,
so what they put aside got a stale stamp, and was freed as soon as the doubt ended. A node without news now stamps by the later of its own clock and its count.

## What it costs

- A site that was off for more than an hour cannot be told from one whose clocks jumped. Its steps expire late by the length of the outage,
  for `keep_aside` or until `cubelake accept-clocks`. It took no steps while it was off, so this needs no extra space.
- Jumps of less than an hour in all are believed at once for stamps. At first they were for expiry too, and deleted steps up to an hour early. Now a running gateway lets the time for expiry gain
  only 1% on its monotonic clock, so a real correction of an hour delays expiry for four days, by less and less.
- To a gateway that starts, such a jump looks like the age of the last note plus an outage. Doubting that too would delay expiry by ten minutes after every restart.
  So heartbeats carry the time for expiry, each node counts it on, and a gateway that starts takes it over if the vote is over a minute away.
  Most of a site's clocks, wrong by under an hour while the gateway and the nodes all restart, could still expire a step that much early, until [the note took up that time too](bugs/111-clocks-ahead-across-a-restart.md).
- The log gets one entry every ten minutes.
- Until a site has format 3, the note is only in each gateway's memory. A jump of most machines across a restart is then believed.

A jump is no longer believed after `keep_aside`, nor a short gap after a reboot: see [the last minute](the-last-minute.md).

## Tokens

No rule about clocks can order a token and a revocation if the clocks were wrong for one of them. Refusing tokens from the future
only postpones the fault, since the token comes back to life when its time arrives. So issuing a token now writes its time to the catalog,
and a revocation is dated after the subject's latest token. That time travels to other sites in the table of revocations, which already
spreads, and which the earlier release passes on unchanged. One case is left: a site whose clocks are all ahead issues a token while it is cut off,
and another site revokes the subject before the link returns.

## A gateway's own pause

A gateway once called a live site unreachable just after a pause of 38 s. The old rule ignored a failed heartbeat only if it had taken
1.5 times `silence`. We first suspected the event loop's cached time, and then a closed connection, and then tried it: two sites 60 ms apart, with TLS
and two readers, and the entry gateway paused 50 times for 2.5 to 3.5 s.

| Rule | Pauses after which a live site was unreachable |
| --- | --- |
| The release | 13 of 50 |
| One more heartbeat if the timer was over 0.25 s late, or the last heartbeat was long ago | 0 of 50 |
| **One more heartbeat if a timer halfway through the wait was late, or the last heartbeat was long ago** | 0 of 50 |

On waking, the heartbeat's timer fires before the reply that has long been waiting is read. The second rule still leaves pauses of 2.5 to 2.75 s open.
A timer halfway through the wait shows a pause of any length, and a busy machine seldom makes it a whole second late.

The reported case itself did not recur in 14 pauses of 38 s on the release. So we cannot say that this was its cause, only that a heartbeat which fails first after any pause no longer counts.
