# Journal

A file for each design decision: the problem, the options with their measurements, and what failed.
Figures here date from the decision. Current ones are in [docs](../README.md#documentation).
Where a later decision replaced all or part of one, its row says so in bold.
A section called "Corner cases" is the exception: it completes a page of the manual, and is kept current with it.

[`bugs/`](bugs) has a file for each bug that testers have found: how it showed, its cause, its fix, what that cost, and its tests. Many came from [the reference model](../checks/histories/README.md).
The files named `limit-` argue why something has no fix. [What the fixes cost](cost-of-the-fixes.md) times them together.

| Decision | In a line |
| --- | --- |
| [Baseline](baseline.md) | The first working version, with one read a field, timed beside its peers. **Replaced** by the [byte index](byte-index.md) and [sealing](sealing.md) |
| [Earlier figures](earlier-figures.md) | Timings of versions 0.1 and 0.2, and of sealing when it was new |
| [Earlier releases](earlier-releases.md) | What each release added and fixed, beside the changelog's upgrade steps |
| [Byte index](byte-index.md) | A decoder that resumes at a checksummed mark every 256 values |
| [Sealing](sealing.md) | A stripe is a volume of shards that other volumes point into, so merging, widening and freeing dead bytes are one operation. **Partly replaced:** large stripes now [merge by copying](merging-by-copying.md) |
| [Whole fields](whole-fields.md) | A node times its disk, and reads through the gaps if that is quicker than skipping them. **Partly replaced:** [each shard's node](layers.md) decodes a field of cubes |
| [A node's memory](node-memory.md) | Why nodes ran out: a heap for each thread. And what bounds them now |
| [Repair](repair.md) | Why a lost node would have taken up to two days, and what brought that to two or three hours. **Partly replaced:** repair now [waits for a reboot](waiting-for-a-reboot.md) |
| [Slow nodes](slow-nodes.md) | A rebuild costs ten reads, so only a lone straggler is gone round. **Partly replaced:** what counts as late now [allows for a hard disk's waits](sharing-disks.md) |
| [Silent machines](silent-machines.md) | A client races health checks and not requests, and a write that lags goes into a new volume |
| [Other packings](other-packings.md) | A complex message is predicted from its values, so it is kept once |
| [Series copy](series-copy.md) | Each node derived its own time-ordered copy, in strips of 16 cells. **Replaced** by [sealing](sealing.md) |
| [Sealed form](sealed-form.md) | One copy in time order, of the messages' own coded bits, decoded 32 steps at a time. **Replaced** by [cubes](cubes.md), except for columns that cannot be cubes |
| [What a read costs the nodes](cutting.md) | Steps are decoded side by side with AVX2 too, warm points need no thread, and each shard's node cuts its own cells |
| [Wire tiles](wire-tiles.md) | Values travel as packed integers with their scaling |
| [Volumes](volumes.md) | A field's address is a volume, a column and a position, and is written once |
| [Placement](placement.md) | A series keeps a set of three nodes, which moves a node at a time. **Partly replaced:** stripes follow [a ring of machines](shard-placement.md) |
| [Spreading](spreading.md) | One rule says whether copies, shards and the log lie far enough apart |
| [Shard placement](shard-placement.md) | A series lies on few machines but many disks, and the whole site rebuilds a lost disk. Five rules are compared on 720 disks |
| [Layouts](layouts.md) | A volume says where to read, what is lacking and how to repair, and upkeep decides in pure functions |
| [A gateway's parts](gateway-parts.md) | Each part is handed what it uses, and each word has one meaning |
| [Disk identity](disk-identity.md) | Data is placed on labelled disks, and a disk without a label is judged by its contents |
| [Deletion rule](deletion-rule.md) | A copy goes only after the others are reread, and all but expiry is kept aside |
| [Ingest latency](ingest-latency.md) | What a small step waits for, and how it compares with FDB |
| [The CPU of a GB](ingest-cpu.md) | Where saving and sealing spend it, and what was taken off |
| [Direct writes](direct-writes.md) | A writer leaves a large field on a node, and the gateway places it afterwards |
| [True-size ingest](true-size-ingest.md) | Large fields go by threads, in recycled memory, and past the page cache |
| [Catalog as a log](catalog-as-a-log.md) | One log a site, folded into every gateway's memory and synced on nodes |
| [Catalog at scale](catalog-at-scale.md) | The layout that holds 100 million fields |
| [Scaling out](scaling-out.md) | What power loss, long links and 300 nodes showed on separate machines |
| [Separate machines](separate-machines.md) | Sealed storage on VMs: cold disks, lost nodes, long links and true-size ingest, and what limited each |
| [Earlier capacity trials](earlier-capacity.md) | The catalog at scale, and runs on separate machines before cubes |
| [Long links](long-links.md) | BBR starts afresh before each small answer, and parity spares it the wait for a lost packet |
| [Streaming basins](streaming-basins.md) | Batches are relayed as they arrive, and filler opens TCP's windows only as far as the path has room |
| [etcd reads](etcd-reads.md) | Reads of etcd go through its Raft log, so none is stale. **Partly replaced:** most requests now [ask the other gateways](fresh-reads.md) |
| [etcd supervisor](etcd-supervisor.md) | Every member's directory is doubted at start |
| [Key identity](key-identity.md) | MARS keys, and more only where they would not tell two fields apart |
| [Header cache](header-cache.md) | ecCodes is asked only about the first field of a variable |
| [Missing keys](missing-keys.md) | An answer is compared with its request once for each distinct timeline. **Partly replaced:** [recorded schedules](recorded-schedules.md) say what is due |
| [Geometry](geometry.md) | Areas are spans on parallels, found without the grid's coordinates |
| [Reductions](reductions.md) | Exact sums, so the bits do not depend on where the fields lie. **Partly replaced:** its two fixed stages became [one aggregator](one-aggregator.md) |
| [One aggregator](one-aggregator.md) | Nodes, sites and the client run one cascade over one plan, which is kept for the next place |
| [Statistics that make sense](statistics-that-make-sense.md) | Running totals are known by their periods, and dates mean days only where runs cut them. **Partly replaced:** [one rule](what-a-number-allows.md) now decides refusals and units |
| [Regions](regions.md) | Areas as runs of cells, and fractions from the outline alone |
| [Block sums](block-sums.md) | Sums of packed integers, used only where they provably give the defined bits |
| [Client results](client-results.md) | Frames decode straight into the answer's arrays |
| [Sizes of work](sizes-of-work.md) | Work counts itself before each step, and starts again in a child process when it outgrows its size |
| [Fair sharing](fair-sharing.md) | Queues ordered by each analyst's cost so far, in place of rate limits |
| [Format gate](format-gate.md) | One number, raised when every process reads it, and marks that stop the older release |
| [Believing a catalog](believing-a-catalog.md) | Evidence that a node's log is current or a copy, and eras that show a fork. **Partly replaced:** a site now [waits without limit](retiring-nodes.md) for a silent node, and trusts no sign on a disk |
| [Read cost](read-cost.md) | Where a gateway's CPU goes, what was cut, and why a third of it was not reached |
| [Planning](planning.md) | Requests with new dates, and what the mix costs at true size. **Partly replaced:** selections are now [prepared](prepared-selections.md) |
| [Prepared selections](prepared-selections.md) | What follows from the keys is kept, siblings are asked once, and why messages rule out a third of the CPU |
| [The cost of a point](cost-of-a-point.md) | Where each millisecond of a point goes in nodes and gateways, and its roofline |
| [TLS on the loop](tls-on-the-loop.md) | A faster OpenSSL under calls and HTTP, a slice a turn, and why a point gets little cheaper |
| [Bytes off the loop](bytes-off-the-loop.md) | Threads carry long messages without the GIL, and what a basin still costs the gateways and the client |
| [Basins under load](basins-under-load.md) | The table over real TCP, generators that check after the run, the round trips of a small basin, and why half of the CPU is out of reach |
| [Final timings](final-timings.md) | The second and third releases, each beside the one before and the baseline: faster, but short of their aims |
| [Timings at the full site](timings-at-the-full-site.md) | Three alternating runs beside the third release: commits and copies meet their targets, the idle gateway misses, and sealing went untimed |
| [Fresh reads](fresh-reads.md) | A read asks the gateways that the catalog lists. Asking those of the config could miss a step |
| [Flow control](flow-control.md) | Fair queues whose turns lapse, in place of feedback from the event loop. **Partly replaced:** a lasting [overload](overload.md) is now refused |
| [The calls of a read](calls-of-a-read.md) | What gateways spend at true size, the little that could be cut, and the table over real TCP |
| [Overload](overload.md) | A burst may wait, a lasting overload is refused at the door, and areas give way to points |
| [Refusing only the excess](refusing-only-the-excess.md) | Busy sites refuse a share of requests, and the same ones |
| [One slow machine is no busy site](one-slow-machine.md) | Admission, hedges and routing all compare a wait with that at the median machine |
| [A loop that never waits](a-loop-that-never-waits.md) | A node's disks read at the same time, and its limit is then the GIL |
| [Reads without the GIL](reads-without-the-gil.md) | A busy node is profiled, and its small reads move to the kernel's own threads |
| [Simulations](simulations.md) | A log above the streams, hidden fields in place of deleted ones, and restarts that spread without agreement. **Partly replaced:** restarts are now [attempts](attempts.md) |
| [Forgetting](forgetting.md) | All but the last thousand expired streams leave 16 bytes each |
| [Lost fields](lost-fields.md) | Loss is found by reading, and a disk is hung when its reader uses no processor |
| [Tail latency](tail-latency.md) | The release's p99 under load, and long answers that give way on a full link |
| [Tokens](tokens.md) | Signed tokens that a site can check while it is cut off, and that no storage machine can make |
| [Sign-in](sign-in.md) | The provider's tokens are checked with its saved keys, and a revoked subject stays out although it can renew |
| [Front ends](front-ends.md) | Other formats are written by worker processes that are ordinary clients |
| [Valid times](valid-times.md) | A request key, judged like any other, in place of EDR's own judge |
| [Simulation listing](simulation-listing.md) | Summaries gain extents only where a stream is uneven |
| [Web page](web-page.md) | OpenLayers and uPlot, and curves that are split only where they must be |
| [Process pool](process-pool.md) | One queue of calls, and a thread for each child |
| [Shapes](shapes.md) | One transformation for every form, our own readers, and no guess at the date line |
| [NetCDF](netcdf.md) | A variable that CDO cannot read is stored again in parts |
| [MARS text](mars-text.md) | Held to metkit by a test, with the differences listed |
| [Compressed and spilled](compressed-and-spilled.md) | Python's bzip2 reader can end early in silence, and `/tmp` can be memory |
| [Local links](local-links.md) | A proxy delays and cuts links on one machine, without root |
| [Promise check](promise-check.md) | The promises are judged from outside, on a record of what clients saw |
| [Judging whole simulations](judging-simulations.md) | One writer a run, so that its moves, restarts and withdrawals have one known order |
| [Checking slips](checking-slips.md) | The check strikes with operators' slips and bad disks, and fails the release for each |
| [Review of assumptions](review-of-assumptions.md) | Faults found by reading for unlucky orders of events and wrong assumptions |
| [Design review](design-review.md) | What following a request and a step through the code changed |
| [Taking out](taking-out.md) | Format 1 is migrated before a site serves, upkeep has one scheduler, and eleven thresholds were switched off in turn |
| [First reading](first-reading.md) | What a model that read only the architecture page got wrong, and what the page did |
| [A newcomer's trial](newcomer-trial.md) | Two trials in which a model worked from the manual alone, and where the manual misled it |
| [Worst gaps](worst-gaps.md) | Timing every other feature, and mending JPEG series, ensembles and small fields |
| [What a field means](what-a-field-means.md) | Times and periods are a pure function of the variable, and keys never move |
| [Rereading](rereading.md) | An upgrade reads every stored header again, and moves fields between variables |
| [What is due](what-is-due.md) | One judge, which goes by schedules, siblings and cadences that have lasted. **Partly replaced:** schedules are now [recorded at ingest](recorded-schedules.md), and no cadence is guessed |
| [Upkeep that stalls](stalls.md) | Repairs that were starved and not hung, and two other ways in which work was left undone |
| [The simulator](simulator.md) | Greenlets under a simulated machine, so that the real client, faults and judge run unchanged |
| [Following](following.md) | A subscriber holds a number for each site's log, and its gateway merges them. **Partly replaced:** [Order near faults](order-near-faults.md) has the rules for silent sites |
| [Projects](projects.md) | The holding site narrows its view, so that a hidden run is as if never saved. **Partly replaced:** a run's project is now in the [record that sites merge](attempts.md) |
| [A light install](light-install.md) | NumPy and little else, with a second tile reader where there is no compiler |
| [Portfolios](portfolios.md) | The client finds the nearest cell that has values. What 70 saved files got wrong, and 50,000 points timed |
| [The lazy view](lazy-view.md) | One listing, then a request for each read, also under Dask. **Partly replaced:** [one rule](finding-a-place.md) now finds a point's cell |
| [Interpolation](interpolation.md) | The site picks cells and weights, and the client applies them |
| [Tests that failed by chance](steady-tests.md) | Pauses and stalls that make rare failures common, and a cure for each kind |
| [Caveats](caveats.md) | Each caveat of the manual with a verdict, and the five that excused a fault |
| [The seeds of format 7](seeds-of-format-7.md) | What full seeds found, whether tests need a lucky one, and the scripts of earlier testers |
| [Open seeds](open-seeds.md) | What the last 1,600 seeds and one test found, none of which is fixed |
| [The newest steps](newest-steps.md) | On hard disks, copies share a running simulation's unsealed fields |
| [Open steps in memory](open-steps-in-memory.md) | A node keeps the unsealed series that analysts follow, within a budget, and takes their new steps as they arrive |
| [Sharing a hard disk](sharing-disks.md) | One queue for each disk, stripes that turn, and the rules that took a busy disk for an ill one |
| [One node for a machine's disks](many-disks.md) | What disks share and what they must not, and why shared connections alone left an idle gateway busy |
| [A true-size benchmark](true-size-benchmark.md) | Small grids that are cut as large ones, with real texture, cold reads and new dates |
| [A second look at clocks, snapshots and full sites](review-of-storage-and-clocks.md) | Seven faults that other inputs found, what held, and the loss that snapshots of several etcd machines can still cause |
| [The cube coder](cube-coder.md) | What made cubes smaller than CCSDS on rain and snow and quick to decode, and how messages are coded again |
| [Drawn statistics](drawn-statistics.md) | Drawn chains of statistics against xarray, and what they found |
| [Links alone](links-alone.md) | Seeds with no fault inside a site, the three faults of doubt that they found, and merging under faults |
| [A last copy that seemed gone, and other seeds](last-storage-seeds.md) | Seed 870068, a loss with all copies on one machine, slow refusals beside a hung disk, a repair that a stopped clean-up blocked, and the checks that changed |
| [Faults of whole machines](faults-of-machines.md) | Shared clocks, snapshots, full sites and default timers in the checks |
| [Finding a place, in every interface](finding-a-place.md) | One rule for a point's cell in every interface |
| [Schedules are recorded, and requests only subtract](recorded-schedules.md) | Ingest records when a run writes, and requests only subtract. **Partly replaced:** the [order of arrival](due-in-any-order.md) no longer counts |
| [Restoring the fault checks](restoring-the-checks.md) | Each of the 19 weakened checks, and what became of it |
| [Waiting for a silent node, and retiring it](retiring-nodes.md) | The log counts failure domains, waits where a snapshot could hide commits, and does not wait for the dead |
| [The log on a few machines](log-holders.md) | Why five disks hold the log, and why a site that restarts still waits for every disk |
| [One sequencer](one-sequencer.md) | Why more gateways slowed commits, how one now joins everyone's changes, and what each further gateway still costs |
| [Room for upkeep on a full site](room-for-upkeep.md) | What a full site keeps free so that it can still free and repair |
| [Scrubbing the embedded catalog](scrubbing-the-catalog.md) | Seeds 52007 and 53938, what a scrub must read, and a rebuild that cannot starve |
| [Selections that recur](selections-that-recur.md) | Months and hours narrow a period, and dates only cut it |
| [Seed 701309: lost fields that the status did not show](status-of-lost-fields.md) | Seed 701309, where the count of lost fields waited behind repair |
| [The site's time](the-sites-time.md) | One vote a machine, no expiry by a jump until it has held, and revocations that no clock defeats. **Partly replaced:** only [an operator](the-last-minute.md) makes a site believe a large jump |
| [Waiting for a reboot](waiting-for-a-reboot.md) | `repair_after` of 600 s, and what does not wait for it |
| [What a number allows](what-a-number-allows.md) | One rule for which statistics suit a number, and for their units |
| [Whose grid file places a project's fields](whose-grid-file.md) | Which projects a grid file may place |
| [Attempts](attempts.md) | Each attempt claims its steps in a record that sites merge. It replaces the restarts of [Simulations](simulations.md). **Partly replaced:** attempts and restarts are now [explicit](explicit-attempts.md) |
| [Cubes](cubes.md) | Tiles of 32 cells by 32 steps beside records, a lane for each variable, and why cubes won |
| [A cold read's cost](read-cpu.md) | Where a node's CPU went, reading past the page cache, and why tiles of grids in rows are tall. **Partly replaced:** points now [pass the cache too](cold-calls.md) |
| [Cold calls](cold-calls.md) | A call costs by the code that it touches, so the event loop waits a moment for a quick disk, and threads need no executor |
| [Cached copies of whole fields](cached-copies.md) | A replaced copy moves into a cache, and is sent only if it has the stripe's digest |
| [Stored daily sums](daily-sums.md) | Not built: beside the cubes they would save no seek |
| [Whole fields from deep stripes](layers.md) | Each shard's node decodes its own windows and keeps the other steps, and why flash cannot match version 0.2 |
| [IEEE floats](floats.md) | A float is an integer that is not scaled, and needs no map of its bits |
| [Tables in memory](chunk-table.md) | How a node came to hold only its own shard's chunk table, at a byte a chunk |
| [Merging by copying](merging-by-copying.md) | A deep stripe is made a window at a time from shallow ones, and four variables share a lane to keep the catalog small |
| [Judging attempts](judging-attempts.md) | Jobs side by side, joins, publishing and reinstating under faults |
| [Order near faults](order-near-faults.md) | Sites exchange their records before a step passes for a copy, and subscribers wait for every silent site |
| [An independent audit](independent-audit.md) | Two further readings of every change to a fault check, the excuses that were narrowed or undone, and what is still not judged |
| [Copying a run](copy.md) | The target draws it and saves it as an upload, and an order to hide fields carries their keys to reach copies on their way. **Partly replaced:** orders now [name versions](version-identity.md) |
| [Explicit attempts](explicit-attempts.md) | An upload hides only what it brings other bytes for, and a restart is a call of its own |
| [A version's identity](version-identity.md) | Copies keep it, orders name it, and a release waits for another site's word |
| [Telling by identity](telling-by-identity.md) | Subscribers hear of each version and each order once, whatever has expired since |
| [The order of events](order-of-events.md) | The order of events, and what a place in them means |
| [Many runs](many-runs.md) | A site sends a subscriber only the runs with unheard changes, and a long position is written in links |
| [Due in any order](due-in-any-order.md) | One spacing for each variable, and a mark on answers that rest on it |
| [Creating and moving](creating-and-moving.md) | A site begins, and its catalog moves, only on an operator's order |
| [The last minute](the-last-minute.md) | After a jump of the clocks, expiry stays up to a minute behind |
| [Owners and publishing](owners-and-publishing.md) | Both are facts of the run, and not of a name or a site |
| [Tokens and issuers](tokens-and-issuers.md) | A token ends with its issuer, whatever the clocks say |
| [Station tables](station-tables.md) | A short list of titles, or columns that the caller names |
| [Doubtful input](doubtful-input.md) | What may lie between messages, and periods whose ends contradict their steps |
| [Checksums in sealing](checksums-in-sealing.md) | Bytes from a disk or a network are checked before a new checksum is made of them |
| [Stored NaN references](stored-nan-references.md) | Their bytes are kept and copied, and their values are refused |
| [Format 5](format-5.md) | Old rules are frozen, and all sites move together |
| [Version identity](version-identity.md) | Copies keep their version, orders name versions, and a release needs another site's promise |
| [Breaking sites and inputs](breaking-sites-and-inputs.md) | What other inputs of the same kinds did to the new rules for sites, files, statistics and rights |
| [The checks under the explicit rules](checks-under-the-explicit-rules.md) | Which tests and fault checks became weaker, and which demands were restored |
| [The checks at the full site](checks-at-the-full-site.md) | What filled-in keys, the log's holders and the model's new sentences left weaker, by commit |
| [The checks with mirrors and maintenance](checks-with-mirrors-and-maintenance.md) | Which changes to the model, the judge, the restart trial and other tests are weaker, by commit |
| [The checks before the release](checks-before-the-release.md) | Which of the last changes to the model and the tests are weaker, and how they were narrowed |
| [Checking mirrors and maintenance](checking-mirrors-and-maintenance.md) | The model and a second workload gain both, and what they found |
| [Uploads behind a cut](uploads-behind-a-cut.md) | The rest of a half replaced step is listed as mixed, and nothing is hidden before its bytes are compared. **Replaced** by the next |
| [No guesses behind a cut](no-guesses-behind-a-cut.md) | An upload hides only the versions that it has compared, and only a restart hides fields unseen |
| [When a claim may go](spent-claims.md) | Once no site remembers its steps, so that an operational run does not slow down |
| [One call keeps its snapshot](one-call-keeps-its-snapshot.md) | The client names its call, and sites note a snapshot under that name only if its steps may expire |
| [Which sites a request waits for](which-sites-a-request-waits-for.md) | All are asked, a late one that holds nothing is named and not waited for, and a left-out key needs every site |
| [Reading copies once](reading-copies-once.md) | Far sites skip what nearer ones are thought to have, and versions replace digests |
| [Maintenance](maintenance.md) | The account is the site's own checkpoint, on which the other sites run its handlers |
| [What a closed site is owed](what-a-closed-site-is-owed.md) | Backlogs that know whether they are whole, held steps, and digests in an account |
| [Repeated fields](repeated-fields.md) | An upload's unchanged fields count as saved by it, for a racing withdrawal and for a retry |
| [Breaking the explicit rules](breaking-the-explicit-rules.md) | What racing calls and faults did to attempts, versions and subscriptions on real processes |
| [Breaking the full site](breaking-the-full-site.md) | What faults did to nodes with several disks, the log's holders, the sequencer and sealing |
| [Breaking prepared reads](breaking-prepared-reads.md) | What changes, silent sites and files as users save them did to the read path and to CF ingest |
| [Calendars](calendars.md) | A time shows its calendar, and a request is read again in that of each run |
| [NetCDF and Zarr](netcdf-and-zarr.md) | The client makes fields of them, so there is one storage path |
| [Naming a file's grid](naming-grids.md) | A name follows from the file alone, since names that depended on the site split runs |
| [A reference model](reference-model.md) | Random histories against the new manual: what they found, and five that still disagree |
| [Admission by work done here](admission-by-work-done-here.md) | Waiting for another site takes no turn, and a busy site is sent only what it can do |
| [Reads round a machine](reads-round-a-machine.md) | Rebuilds share their calls and are priced, and late disks are counted by node |
| [Expiring in place](expiring-in-place.md) | A stripe is not rewritten while its next step expires soon, until the last room runs out |
| [Sealing in memory](sealing-in-memory.md) | One budget for a node, a file for what does not fit, and merges that read 4 MiB at a time |
| [Mirrors](mirrors.md) | A standing order in the target's catalog, with a feed for each source |
| [A commit carries its whole expiry](whole-expiry.md) | Why mirrors and corrections no longer mend an expiry afterwards |
| [Pacing upkeep](pacing-upkeep.md) | Seals and merges begin at 1.5 times the rate of ingest |
| [Bundled appends](bundled-appends.md) | A step's appends to a node share a message, and each still fails alone |
| [The write path's cost](write-cpu.md) | CPU, bytes and disk operations beside the release, and why CPU was not halved |
| [The whole load](the-whole-load.md) | 4 GB/s, power cuts at 300 disks, and disks held to a hard disk's rate, on separate machines |
| [Ingest with merges](ingest-with-merges.md) | True-size ingest with both tiers, merges and expiry on separate machines, power cuts, and what limits the janitor at 60 machines |
| [Maps that the sites make](maps.md) | Bands of places go through all stages at the site, and box means have exact overlaps |
| [Climate indices at the data](indices.md) | Windows, spells and base periods are stages of the one aggregator. Only spells are five times faster than xclim |
| [What a step stands for](whole-periods.md) | One rule says whether periods and baselines are whole, and a step has two lengths |
| [Breaking mirrors and maintenance](breaking-mirrors-and-maintenance.md) | Trials on real processes, two promise checks, and one result that is not explained |
| [Breaking version 0.4](breaking-the-release.md) | Two wrong answers, the trials that found none, and which changes to the checks were weaker |
| [Breaking native reads](breaking-native-reads.md) | What faults and sanitizers did to native reads, cached copies and packed notes, and three bugs that stay open |
| [Version 0.4](fourth-release.md) | Installs, upgrades and old clients, each run behind the manual's figures, and where small float fields' bytes go |
| [Reading in the gateways and the client](reading-in-gateways.md) | Why a lone full basin had become slower, where a point's CPU goes, and four ideas that gained nothing |
| [What the fixes of format 6 cost](cost-of-format-6.md) | Reading and ingest beside 0.4, and which calls now wait or are refused |
| [The checks under format 6](checks-under-format-6.md) | Five changes to fault checks that were weaker, how each was narrowed, and what is still weaker |
| [What the last testers found](testing-format-6.md) | New testers still find bugs, a third of them made by earlier fixes. It links [all the promises](promise-check/all-promises.md), and what checked each |
| [Quicker tests](quick-tests.md) | Setting up side by side, the order of tests, and what `--quick` chooses |
| [One release at a time](one-release-at-a-time.md) | Why a lake is upgraded while stopped, how the live rules came to know one format, and each deleted test beside its replacement |
| [The size of the source](size-of-the-source.md) | What was deleted, where nothing was found, and the lines that each feature would give |
| [Where the time goes](where-the-time-goes.md) | The main job on 63 machines: a point takes twice the limit at 50,000 an hour and seven times at 500,000, mostly waiting for other machines |
| [The time after the one call](time-after-one-call.md) | Again 63 machines, with the builds in turn: at 500,000 an hour 0.02 to 7.7% are refused, where 4.7 and 9.2% were. Small stripes without aprons still cost most points a second call |
| [After tracks and second copies](time-after-tracks.md) | The third table on 63 machines: no refusals at 500,000 an hour, a paused machine, and 1,000,000 an hour |
| [What gives first](what-gives-first.md) | The gateways' event loops at 1,000,000 an hour, beside plain TCP on the same machines |
| [Several gateways on each machine](more-loops.md) | The table with noticeboards and crews: no refusal at 500,000 an hour, a lost machine, and why more loops gain nothing |
| [Where a step waits](where-a-step-waits.md) | Seven hand-offs in a row, a distant commit for a shared run, and five round trips for a run's first step |
| [Going round a disk by its wait](going-round-by-waits.md) | Only a gateway goes round a disk, by comparing waits, within a budget. It **replaces** [one slow machine](one-slow-machine.md) |
| [One rule of admission](one-admission-rule.md) | Each queue refuses by what it has just served. It **replaces** [overload](overload.md), [admission by work](admission-by-work-done-here.md) and [refusing only the excess](refusing-only-the-excess.md) |
| [Second copies](second-copies.md) | Popular series get a droppable copy of each data shard, and a read takes the less busy place. A starved gateway passes reads on |
| [One call for each machine](one-call-a-machine.md) | A node reads all its disks for a request in one call. It **replaces** the tasks of [reads without the GIL](reads-without-the-gil.md) |
| [Reading on the thread that received the call](reading-on-tracks.md) | Tracks halve the nodes' CPU for a point. The GIL still holds a node far below 3,500 calls a second |
| [A crew of readers](a-crew-of-readers.md) | Why a healthy site refused at 70% on real processes, and two queues that admission did not count |
| [Zones and aprons](zones-and-aprons.md) | No point or basin of a sound site needs a second machine's chunk |
| [Reading during the round](reading-during-the-round.md) | Freshness no longer makes a read wait, and what it costs with many gateways |
| [A leaner gateway](a-lean-gateway.md) | Where a point's calls, tasks and system calls go in the gateways, and what was cut |
| [Noticeboards](noticeboards.md) | Reads that ask two of etcd's supervisors, however many gateways a site has |
| [Gateways under ingest](gateways-under-ingest.md) | What holds a gateway's event loop beside a running simulation, and why a point's CPU was not halved |
| [Sentinels](sentinels.md) | Reads that ask three gateways of many. It was **withdrawn**, since losing those stopped writes |
| [A flash tier](flash-tier.md) | Why open volumes and shallow stripes lie on flash, and how they leave it |
| [A site without flash](a-site-without-flash.md) | Six loops that kept a crowded site from recovering from late seals |
| [After a power cut](after-a-power-cut.md) | An operator's word for one start, disks that are written off, and other sites' counts as proof of the time |
| [No step is saved without its project](no-project-in-doubt.md) | An upload whose project its site cannot establish is refused, and no run is hidden "in doubt" |
| [What is left of the bugs of sites, runs and rights](what-sites-cannot-know.md) | Each wrong answer or leak that stays, with why, its trigger and a way round |
| [What an outside record of attempts flagged](an-outside-record-of-attempts.md) | Which of its findings were faults of the lake, and which of the judge |
| [What the rules of runs could lose](what-the-rules-of-runs-could-lose.md) | Why only 170 of 20,000 lines could be deleted, and which promise a larger cut would cost |
| [Believing files](believing-files.md) | A file's evidence is checked against itself, and where the same bytes have two meanings the writer says which |
| [Importing an archive](import.md) | Listing from headers, resuming from the site's keys, and why files are not attached in place |
| [Zarr stores and exports](zarr.md) | Why a chunk that fails gets a 200, and what an address holds |
| [Units, percentages and calendars](units.md) | Where a conversion happens, and which bare thresholds are refused |
| [Finding and citing runs](finding-runs.md) | Where credits live, and what STAC and intake clients really do |
| [What timings cost](timings-of-a-request.md) | Under 1.4% of a point, and a point's Python calls in the gateways |
| [Hard traffic](hard-traffic.md) | Forecast starts as one series, hourly series, windows that share their inputs, kept geometry, listing 10,000 runs, and a crowd's points |
| [Statistics at the data](statistics-at-the-data.md) | Anomalies in two passes, the tails of percentiles, bands of regions, and batches that read each cube once |
| [The checks under format 7](checks-under-format-7.md) | Which changes to fault checks are stricter, as strict or weaker, and two that were made strict again |
| [Breaking format 7](breaking-format-7.md) | Aprons, flash, early reads, resuming, imports and Zarr under faults, on real processes |
| [Breaking second copies and tracks](breaking-second-copies-and-tracks.md) | Crowds, spoilt copies and changing runs under faults with TLS, and which changes to the checks were weaker |
| [Breaking crews and noticeboards](breaking-crews-and-noticeboards.md) | Overload under faults, supervisors that die or pause, and which changes to the checks were weaker |
