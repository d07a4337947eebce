# Where the time goes after the one call for each machine

## The question

With one call to each machine and no neighbours' chunks, and the new rules for overload, what does the lake refuse at 500,000 requests an hour beside the released build, and where does the time go now?
[The first table](where-the-time-goes.md) was taken before those changes, and its builds were not alternated. Only separate machines can answer this, so we use the same 63.
