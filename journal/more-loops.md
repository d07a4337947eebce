# Several gateways on each machine

## The question

[The gateways' event loops gave first](what-gives-first.md), while their machines had idle cores. Since then, freshness asks [two noticeboards](noticeboards.md) and no sibling, nodes read with [a crew](a-crew-of-readers.md) on connections that stay open, and messages are fewer.
On the same layout of machines, what does that gain with one gateway on each machine, and what do three on each gain? Do three runs at 500,000 an hour then refuse nothing, and does one in which the busiest storage machine is lost? What gives next, at 1,000,000 an hour and beyond?
