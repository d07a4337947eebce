# What gives first, between 500,000 and 1,000,000 requests an hour

## The question

[The last table](time-after-tracks.md) showed that every phase which passes through a gateway grows tenfold at 1,000,000 an hour, and that slow generators spoil the p99.
It could not tell a gateway's event loop from the tunnels that carry its traffic, or from the cores that the hosts steal. One machine has neither tunnels nor stolen cores.
So we ask on separate machines: how busy is each loop, and with what? What does a plain TCP call wait on the same machines at the same time? Do six gateways a site carry 1,000,000 an hour?
The nodes used a third of a core, so machines of two cores will do for them here.
