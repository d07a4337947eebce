# One pool of child processes

ecCodes had a blocking pool, the format workers an asyncio one, and `verify` a third made of one-process executors.
Each started children, framed messages, noticed a death and killed on cancellation.

`ProcessPoolExecutor` cannot serve: one crash breaks the whole pool, and it cannot kill one call. An asyncio pool would
put an event loop into the client, which also runs ecCodes. So `pool.py` is threads and futures, and the gateway wraps a
future. It keeps the workers' hard-won rule, that a call takes the first child that is free and never waits for a start
([front ends](front-ends.md)).

The price is two more hand-overs between threads. An empty call took 550-710 µs against 370-480 µs, three runs each on
a busy machine. ecCodes is called once for a new variable, and once for each field of a packing that only it decodes.

A first draft failed the waiting calls whenever a new child died before it was ready. A child warms up by repeating a
call, so one corrupt message could have had sound ones called corrupt. Only a failed set-up does that now.
