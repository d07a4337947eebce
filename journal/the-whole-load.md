# The whole load on separate machines

Three questions are left that one machine cannot answer. [Earlier trials](separate-machines.md) say what the VMs allow:
about 280 MB/s into each, 4 ms for a call, and some 24 GB of disk.

## The questions

| Question | Why one machine cannot tell | The fewest machines that can |
| --- | --- | --- |
| Does one site take 40 fields of 100 MB a second for ten minutes, with sealing, expiry, checked reads and one machine destroyed, and with level backlogs? | It takes about 60 cores, 17 GB/s of writes and 2 TB of disk | Nodes receive 4.3 bytes for each one, which fills the links of 62. Space asks for more: 160 open volumes of 32 steps, and a window in which they get sealed, need about 180 disks of 24 GB. Writers need 32 more. A tenth of that goes first, to find our own mistakes cheaply |
| Do three sites of 100 disks, at 500,000 requests an hour, come through one machine's power loss, and lose nothing when a whole site loses power? | That load overloads 32 cores, and a killed process loses no write | The 39 VMs on which [a site collapsed](separate-machines.md#300-nodes-in-the-true-size-layout), and generators that keep their power |
| Do disks that are held to a hard disk's rate carry their share of the full site, with the p99 table met? | Model disks know only the work that nodes declare, and not the file system's | A VM has one disk. 28 leave a stripe of 13 a choice. They get 160 MB/s and 20,000 requests an hour, as 700 get 4 GB/s and 500,000 |
