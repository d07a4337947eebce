# Where the main job's time goes, on separate machines

## The question

On one machine, all processes share their cores and no link has any delay. So only separate machines can answer this: at full size, how far is each class of request from the hardware's limit, in which phases is the difference spent, and why are the slowest 1% slow?
We ask it at 50,000 and 500,000 requests an hour, first of the read path and the overload rules as they were released, so that each redesign has a table to be held against.
The smallest lake that answers it has three sites, each with enough storage machines for one shard of a 10+4 stripe apiece, and gateways on machines of their own.
The same lake then changes builds, to show what the new overload rules gain, and what reading during the round of siblings adds to that.
