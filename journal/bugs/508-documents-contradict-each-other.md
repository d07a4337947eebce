# 508. The documents contradict each other

**Status:** partly fixed. Open for the rest, which the [known issues](../../docs/known-issues.md) describe.

**Found by** a model listing what the documents promise.

**How it showed.** In 23 places, two pages said different things.

**Cause.** The pages were written at different times.

**Fix.** Where one side was a promise, the product had to keep it. Elsewhere the looser sentence was made exact.

| About | Settled by |
| --- | --- |
| A fault never costs a right answer, yet a cut-off site serves an old attempt | The [limit](limit-a-site-behind-a-cut.md) is stated beside the promises. The seeds that fail are 409 and 507 |
| Each step once, yet a field may come twice | 220 |
| A writer's one site, yet changes reach every site | 119 |
| No step expires by a jump of the clocks, yet a restart believes one at once | 111 and 601 |
| A site serves with one machine lost, yet waits for a node after a power cut. Two sentences | 416: that holds while the site keeps running |
| An overloaded lake refuses at once, yet did not recover | 402 |
| A point never waits for a map, yet grid files share its threads | 411 |
| Nothing is silently left out, yet what lies off a grid is | 313 |
| The definition gives the same bits, yet negative rain is raised to 0 | The definition now says so |
| A resend is always safe, yet needs a key | The sentence names the key, which the client sends by itself |
| A saved step stays until its replacement is whole, yet one field hides it | The first is about parts, and says so |
| The default `site`; how many nodes may be lost; what outsiders learn; unsealed steps; the disk that sealing saves; the time for a whole field; when a call leaves a gateway; what is kept aside; when a volume closes; how many gateways a site needs; the size of frames | Each sentence now has its condition |

**Cost.** None.

**Tests.** Those of the bugs named. The rest were faults of wording.
