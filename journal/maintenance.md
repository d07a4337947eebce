# A site's maintenance

**The problem.** A silent site may have saved anything. So while a centre was closed, `all` was refused at every site, subscribers waited, and nobody could withdraw or extend. A mirror did not help with any of that.

## What the account is

| Option | Why not, or why |
| --- | --- |
| The site's summary, marked as final | It has no versions, expiries, attempts or logs of changes. Reads, withdrawals, restarts, extensions and subscriptions would each have needed a second implementation, and a second set of rules for what a later order hides. |
| A list of keys | 100 million entries, and the same second implementation. |
| One deputy site goes on writing the absent site's log | Marks and numbers of changes would be exact everywhere. But every request would cross a link to the deputy, and a deputy that is named as stopped leaves two histories. |
| **The site's own checkpoint, without volumes, disks and tokens** | Chosen. It records extents, so its size follows steps and variables, not fields. |

Only the last was built. The others were ruled out by argument, and have no figures.

The checkpoint goes into each other site's log in pieces of 512 KiB. Each gateway there loads it as a second catalog, and runs the handlers that the site itself runs. `Routes` sends calls for that site to them.
The gateway feeds that catalog with its own site's copies of the runs' records, through the ordinary rules. So what a withdrawal or a restart hides is decided by one piece of code, and the callers did not change.

- **Reads.** The account's result names its fields and has a gap for all of them. The rule by which a copy stands in for an unreadable field does the rest.
- **Bytes.** The account at first had no digests, and [now has some](what-a-closed-site-is-owed.md). Fields without one are treated as lost, for which there were rules already: a step's checksum recognizes a whole step.
- **Extensions and cursors** are no facts in a record. They are kept beside the account at every site, as the very records that the site will log.

## The order of the steps

The catalog's rules refuse writes, not the gateways. So an upload that was under way is either in the account or was never acknowledged.

The site serves reads while the pieces travel, closes, and only then tells the others to rely on them. Had it gone on serving, it would have shown fields whose withdrawal was already acknowledged.
At the end it fetches the records twice: once while the account is still in force, so that the gap is short, and once after every site has logged that it gives the account up.
A change counts as confirmed for the absent site only if the account is still in force after the change was logged. So the second fetch has it.

Each period has a number, and a site that has logged its end turns down all that comes late for it. The clock only makes that number larger after a rescue.

Nothing expires in the account. One site could extend a field behind a cut, while another took it for expired by its clock and gave a short `all`.

## Subscribers

Each gateway numbers the account's later changes in its own way, and the site will number them in yet another. So a position never counts them: the log ends where it did when the site closed, and the later changes are only in its history.
A change that a copy's site logs too is told from there. An order already held for all sites once it was heard at one. A restart was told only once it had been heard at every site, which would have held it back for the whole week. It now holds for the same bytes at every site.

For versions that both sides of a cut had saved ([bug 1311](bugs/1311-closed-site-holds-back-events.md)), we built two rules.

| An attempt's withdrawal stands for | Result |
| --- | --- |
| [Every version that it hides](maintenance-every-version.patch) | The patch applies to e5f002f5, and removes 22 lines. But in 10 of 70 seeded scenes a withdrawal named another site than its step had. By reading, a subscriber could also miss the attempt's own step, if the returning site finds that it had those bytes |
| **Versions that are known to have the same bytes** | Chosen. The returning site is sure to hide those too |

## Wrong guesses

- The first account of a run that only the absent site had said `absent`. A request brings along the view of its own site's catalog from the check of its token, and the account's handler took that view. A scene of a copied run passed all the same.
- The question whether an account is still in force went through the routes that wait for that answer, and timed out.
- `/v1/health` at first gave 503 in maintenance. Then nothing could tell that the site's gateways had started again.

## What is not exact

- A snapshot cannot name the account's state once anything in it has been hidden. It then lacks the site.
- A whole site that is restored on purpose from before its maintenance cannot know of it. The others give up the account when they next reach it.

## Who can know that a maintenance goes on

Two ways to a short `all` were known. A site that had been named as stopped could start behind a cut, with nobody to ask. And a rescue could lose the site's own record, so that it took writes.
The first was wider than we thought: of three sites, two stopped ones each took the other's word.

| Option for a site that starts | Why not, or why |
| --- | --- |
| Refuse `--stopped` unless one site in service logs the end | A lake of two could never end without the other. The witness may also go into maintenance, be rescued or be removed |
| A lease on the account | Safety would rest on clocks, and a site that is switched off renews nothing |
| **Word passes from the closed site through running gateways** | Chosen. A running gateway cannot have been named as stopped, so its site logs any end. Its word is kept only in memory. The price is one command, if all gateways that could be asked have restarted at once |

A rescue that is not proved whole puts the site in a stage of its own, from which each gateway runs the ordinary ending. That ends the latest period that any other site knows, and so also fetches the extensions that were kept for it.
The price is that a rescued site behind a cut takes no writes without an operator's word. Such a rescue moves the site to format 5 if its nodes read that, since the entry of the upgrade may be lost too.

## Corner cases

These rare cases complete [Maintenance](../docs/maintenance.md) in the manual. They describe the lake as it is now.

- A site that gets the account only after the closing may have missed changes. It uses the account once it has heard a site that uses it, or else all the other sites.
- A site that is itself in maintenance is given no account until it has returned and the command is repeated. If its gateways run, it does answer a site that holds its steps.
- If another site is still closed, a returning site also fetches the extensions and cursors that were kept for that site. It needs an answer from a site that has stayed in service, or else from all the rest. Until then, it takes the closed site for silent.
- A site with over 250,000 fields gives the digests of the runs that changed last, from their latest steps back. It gives none for fields that it cannot read as it closes.
- An upload of part of a step without digests gets `Unavailable` if it has a key that only closed sites hold. It also does if it has `replace` or an attempt, and no site in service has a copy of the closed site's version. The sites in service judge any other.
- Copying the folders of the log's holders to new disks looks like a restore from files. So does changing their owner or mode while the nodes are stopped.
- When a held step is released, the copy that is kept waits in its place: it does not expire, `release` of it gets `Unavailable`, and it gets the extensions that the site hears of.
