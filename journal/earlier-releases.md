# What earlier releases added and fixed

The [changelog](../CHANGELOG.md) keeps upgrade steps and changed results. These are its other entries, as each release wrote them, with the steps of rolling upgrades, which are no longer possible.

## Commit 8d14093c

### No longer true of: upgrading a lake

- The lake stays in format 5 until every site has applied the takeovers that were made in it. If status says that it waits for a closed site, end that maintenance.
- Until all sites are in format 6, `maintenance --end --stopped` gets `Conflict` for a silent site that is still in the lake. Those statistics, `release`, `restart`, `reinstate`, `withdraw` with `free`, and uploads that replace an attempt's fields can get 503.
- After a power cut or a stop, a site waits for every disk unless `never_restored` is set. So first replace dead disks, or take them out of `hosts.yaml`.
- After all of a site's nodes have stopped, and until it has heard another site, an admin must give a new open run the project `-`. Otherwise readers see it only then.

### Fixed

- **Storage.** Copies, shards and the log are spread by one rule, also after a site grows. Repair and `cleanup` destroy nothing that they could not read. Foreign, hung and swapped disks affect only themselves, and a stale copy displaces no disk. A drain stays with its disk, and covers a renamed node's new disks. A scrub reaches every volume in its turn.
- **Operating.** Removed nodes return to their folders. Each machine has one vote on the time. A rescue spares steps in maintenance too, and trusts no lagging gateway. An interrupted `catalog move` can be repeated. `verify` gives each sample its own `model` and `expver`.
- **Restores.** A restored site regains its later withdrawals and restarts from the other sites. A run's name covers its steps and corrections since a rescue.
- **Requests.** No answer that leaves out a key is whole while a site is silent. Whatever `only`, a join or a declaration names is delivered or listed, in every calendar. A call has one snapshot, also for its mask and schedule, and keeps the steps that expire or move while it runs. A constant does not make a withdrawn date whole. `X-Missing-At` points to missing keys that fit no header. A partial answer lists a stored field with a NaN reference value as `lost`.
- **Subscribers.** Steps come once and in order across sites, forecasts by their start. Withdrawals are told after a resend or a rescue. A sequence or cursor keeps its meaning, or resuming is refused, so `ack` waits for every site that holds the run. An event's result honours `grid`, and comes from any sound copy. nginx does not hold events back.
- **Load.** An unread log, machines that pause in turn and a stream of points no longer hold up a site. Many regions, long windows and finer maps take bounded memory. A dead gateway holds back only the space that it could be reading. Status shows background jobs that have stopped.
- **The web page** reads dates in each run's calendar, and draws no line across holes. Its cards and `ls` count every variable's steps, and show gaps of under a day.
- **Attempts.** No upload, replay or restart ends a field that it did not name, and `reinstate` says what it cannot bring back. A step of two attempts is never called whole. Parts wait for the rest of their own step. A takeover stays under its step's name. A restart or a declaration holds though its run's project is settled meanwhile. A takeover that reaches a site late hides no field that was sent again since.
- **Expiry.** A commit carries the expiry of its mirrors, of the field that it corrects or takes over, and of the step that it returns to. Mirrors also copy late grid files, and copies and mirrors take the fields that are reinstated meanwhile. `caught_up` passes no step that moves between sources, and follows a clock that is put back.
- **Maintenance.** Extensions and cursors of a closed site survive `--stopped`, overlapping maintenances and retries. Uploads are compared with its fields.
- **Rights.** A revocation holds at a gateway that missed a deploy, and no deploy brings back an old secret. Mirrors and views end with their grant, at every site. A grid file is hidden from readers who see none of its runs. Refusals, `usage` and a mirror's `trouble` give away nothing private, and every site asks for the project of a rescue's files. Publishing a run opens no other, and a restored site opens none that another knows to be a project's. Connections without a token are limited. Two users' views never share their Dask keys.
- **Input.** Snapshots have the time that they name. A NetCDF 3 file that is cut at any byte is refused. WRF's coordinates, land cells without coordinates and several other ordinary files are read. A stale `valid_range` and a zeroed GRIB message are refused. Units may be spelt in any usual way. An interrupted save leaves a whole Zarr store. A file of constants takes the calendar of its run.
- **Statistics.** Results count for their selected months, hours and steps through all stages, and one rule says whether a period or baseline is whole. Boxes and zonal bands have their true edges and shares. Totals have parsed units, and CF directions are averaged as vectors.
- **Clients.** Zonal means, constants, mixed periods and odd names are saved in every format. NetCDF is safe in threads. `--follow` counts different fields, and keeps its steps when a message is cut or the lake refuses them. A partial view without fields names the silent site, and backward slices of a chunked view work.

## 0.4.0

### New

- `ingest` and `verify` take NetCDF and Zarr, and `ingest` and `put` take xarray's objects. Runs may use any CF calendar. Only clients of this release can read such fields.
- One node can serve all the disks of its machine. A disk that hangs, fails or fills affects only itself, and is added or replaced without a restart.
- A site keeps its catalog's log on five disks, which `status` lists. After a power cut it serves without any other disk.
- A dead or slow site no longer holds up requests for runs that it never had. Keys that a request leaves out are filled in from what it last held.
- `mirror` leaves a standing order at a site to keep copying runs.
- `maintenance` closes a site while the others answer for it. What only it has is missing with the new reason `maintenance`.
- `cubelake usage` counts requests and bytes by run, project and analyst.
- Climate indices are computed at the data: degree days, spells, running windows and percentiles of a base period. Periods may be any hours or days, and each parameter may have its own statistic.
- A site can keep cached copies of chosen fields, for quick downloads.
- `resample` on the lazy view is one request.
- Maps can be true box means, with `interpolation="conservative"`, or zonal means. Coarse maps are made at the sites.
- A CSV can have a column for each place. CSV and NetCDF are compressed over HTTP for callers that accept `gzip`, and then have no `Content-Length`.
- A copied run is read once, at the nearest site.
- Reading takes less CPU, and a basin's values are relayed as they arrive. An overloaded site refuses only its excess, and large answers first.
- A long request keeps the steps that expire while it runs, even if a gateway that it reads from restarts.
- A slow link or machine no longer counts as load, and no request waits for ever behind newer ones.
- On hard disks, a series lies on few machines but many disks, the whole site shares a rebuild, and nodes keep the unsealed steps that analysts follow in memory.
- Nodes seal in memory, and no longer rewrite a stripe while its steps expire. Small fields take less disk once sealed.
- A subscriber's cost follows its events, and hardly the number of runs that its selector fits.

### No longer true of: upgrading a lake

- The sites move to format 5 once every process of the lake is new. **There is no way back after that.**
- From 0.3.0, upgrade one machine at a time, as in a rolling restart. Reads and plain ingest go on. A writer that posts NetCDF fields over plain HTTP meanwhile must add `cf=true`, or an older gateway misfiles them. Calls that hide, copy or publish fields get 503 until every site has been upgraded.
- From an earlier release, stop the whole lake first.
- Upgrade the clients. Those of format 2 can no longer ingest. Statistics need one of 0.3.0 at least, and those of a running total that may be negative need this release.

## 0.3.0

### No longer true of: upgrading a lake

- Upgrade one machine at a time, as in a rolling restart, with each site's own disks in place. Move a site's catalog only once all its processes are new.
- Meanwhile, these can get 503: a restart that repeats a constant field or only adds variables, an upload without `attempt` to a restarted run while a site is silent, and `copy` of a run with a grid file from an older site.
- Revoke a sign-in by `--subject` until the upgrade ends.
- A correction's later `expires` does not reach older sites, and `supersede` gets `Conflict` while any site runs 0.2.

### No longer true of: upgrading a program

- Take statistics over members beside a stored spread, total a range of steps of a running total, a join of totals, respiration or a flux, or join runs through EDR or the page: Upgrade every site, and the client.

### Fixed losses and leaks

- Another lake's disk, or a disk of a copy of the lake, could be accepted. Removing a host's first disk took its others out of service.
- Growing a SQLite site by `deploy` ran it on two catalogs. A gateway that had missed a new site, or had been removed, went on serving by its old config.
- A resend or a repeated `copy` that raced an expiry was acknowledged with fields missing. A correction could undo an `extend`, or expire before the copy that it hid.
- An upload that named no attempt, or `supersede`, could hide acknowledged fields. Parts could mix two jobs, or be read alone. `reinstate` could serve replaced bytes.
- `settle` returned before stripes and the catalog had their copies, or while a node was hung. On a slow machine it could return without looking. A spare copy could be set aside just after another disk was lost.
- Clocks that were ahead across a restart, or one slow machine of two, could delete steps early. A damaged shard head could drop fields from an answer unmarked.
- A repeated `copy` passed over fields that its target had lost, and now reads what is there, which takes longer. It goes on past a field that its source has lost, if the target has it. `reinstate`, `replace` and a resent part mistook lost fields too.
- A part that repeated a saved field appeared alone. `withdraw` with `free` and an old `as_of` freed the copies of later corrections.
- Fields that a rescue had found became open to all. Its grace rested on one machine's clock, it brought back expired steps as lost, and its report did not name the withdrawals, corrections and restarts that it may undo.
- The gateways of a removed site went on serving, also to revoked tokens. A published run was private again under another stream name.
- An ingest that was refused could still replace the site's grid file.
- A request for `all` could drop steps that were moved between two sites while it ran, and a short cut cost a request the steps that expired meanwhile.
- A part that got `Conflict` took other steps' waiting parts with it. `free` took a field whose step had a corrected one. A snapshot lost fields that a restart had kept.
- A stripe that had waited for a slow reader could replace a sound one after disks were changed. A `copy` of a run that had begun to expire could save nothing.
- New names for a site's hosts started it empty. A site could miss a subject's second revocation, and `readmit` could leave a user blocked.
- Subscribers missed withdrawals, corrections and reruns at another site, and heard of moves as withdrawals.
- A paused gateway accepted a revoked token, and a provider's withdrawn last key went on working. Errors showed the proxy's password.
- A private run could be opened by its parts, by a new site, by its expiry, or by publishing or copying another run.

### Fixed outages and waits

- One odd date ended every extraction, and one far step every gateway. A lake that was left so now opens as it is.
- A gateway that was paused while it wrote to a SQLite catalog held up its siblings until it resumed. It now does so for about 5 s.
- One stalled reader stopped a site from sealing. A sign-in ended if the provider stalled during a renewal, for which a command now waits up to five minutes.
- A gateway that had missed new nodes called sound fields lost, and `token list` showed the tokens of a replaced secret.
- Some damage to a SQLite catalog was never mended, and a full site could stay full while it freed expired fields.
- One `extend`, range of steps, schedule or position could freeze a gateway for up to 45 s.
- Refused uploads, and repeats that named their `attempt`, could fill a site, and quotas counted expired bytes wrongly.
- A deploy that moved a catalog and added nodes stopped the site. A drain with `sealing` off never ended, and `settle` did not say why.
- Certificates ended with no warning, and one gateway's expired certificate failed calls that another could serve.
- etcd's members did not start behind a proxy, or rejoin on conda's Python.
- The client could hang in a forked child, die if a file was cut during `ingest`, or take minutes to write NetCDF.

## Commit 69555ef5

### No longer true of: upgrading a lake

- Upgrade one machine at a time, as in a rolling restart. A lake of 0.1 still opens if you stop all of it first, but a rolling upgrade must go through 0.2.
- Also stop all of a lake that got format 3 from an earlier development version.
- Until a site has format 3, its new gateways refuse `attempt`, `supersede`, `replace`, `withdraw`, `reinstate` and `publish` with 503, and `declare` too needs that format.
- Gateways of 0.2 refuse requests that join two sites' parts of a restarted run.
- Upgrade all of a run's sites before you restart or correct it. While it has steps at a site of 0.2, those calls get `Conflict`.
- `cubelake bench` uses the true-size layout. Load its archives again, and do not compare its figures with earlier ones.
- `load` restarts an empty local cluster with other settings, unless it is given `--as-it-is`. `once` and `mix` add steps to the archive, unless they are given `--running 0`.
- The promise check and the simulator draw `--machines` and `--timers` from the seed, so old seeds have new histories. `--timers default` replaces `--default-timers`.

### No longer true of: upgrading a program

- **Upgrade the gateways first, and then the clients.** Older gateways do not take points with ids. An older client or site refuses the statistics whose computation changed:
- running totals of rain, totals per day, uneven weights, `year_starts`, and `linear` interpolation. An older client also still waits 5 s for a silent gateway.

### No longer true of: changed results

- While a site is silent, a new run stays private if its writer is an admin or a member of a project, and names no project. It is opened once every site has agreed that no project has its keys.

### Slower than before

- A lone whole field from a deep stripe takes [two to three times as long on hard disks, and more on flash](earlier-figures.md#whole-fields-and-maps). A client now waits 600 s, not 120, for a healthy gateway that sends nothing.

### Fixed losses and leaks

- One machine's wrong clock could delete every field, or let a token outlive its revocation. Each machine now has one vote, and no step expires because of a jump.
- A machine that was restored from a snapshot could lose acknowledged steps.
- A project's run could become public, or a published one private, by moving behind a cut link. So could an admin's upload at a site that had not heard of the project.
- A part that was sent again could be saved as half a step, if its step expired or was withdrawn at that instant.
- A withdrawal that arrived late hid the corrected step.
- A step could be made of two jobs' parts. It is now hidden for good once the restart shows that.
- When a run moved behind a cut link, subscribers could hear a replaced step out of order, or miss a withdrawn one.
- A snapshot whose run had expired and been forgotten was answered short. It is now refused.
- Scrub, and the checks before a deletion, could be answered by the page cache. They now read the disk, and the embedded catalog is scrubbed and mended too.
- A lost field that was sent again could be acknowledged by one machine alone.
- The web page left data for the next user after signing out, or after a token was revoked.
- All copies of a field could come to lie on one machine, after disks were moved or while the other machines took no writes. Repair now spreads them, and sealing waits.
- A surplus copy that is kept aside is freed once one of its fields expires.
- A TLS key could be overused. Connections are now replaced after 32 GiB.

### Fixed outages and waits

- A full site frees what has expired, seals and repairs. One of three nodes frees expired fields even after it has lost a node. A failed sealing frees its scratch space at once, and an upload that fails before its commit frees what it wrote.
- A site starts, and rebuilds its catalog, without nodes that died long ago, and after one machine has lost all its disks. A rebuild no longer starves while another gateway commits.
- A client leaves a paused or unreachable gateway for another of the site in about 0.2 s, not 5. A gateway that was paused or cut off no longer calls live sites unreachable: it answers 503 until it has found them again.
- At a site of four nodes or more, a step goes round a silent node at once, and keeps three copies. If several nodes are slow, it avoids the slowest. A hung disk is marked within 10 s.
- A stopped clean-up no longer blocks a stripe's repair or a drain. Fields that are out of reach are refused sooner. One gateway's wrong clock no longer refuses a good `expires`.
- etcd elects a new leader in half the time, and reads no longer wait for it.
- A run's first step opens its volumes together. No upload waits for ecCodes to start, which took up to 25 s on busy cores.
- Analysts, ingest and upkeep share each disk, so large reads no longer hold up points on hard disks. There, a running simulation's popular fields are read into the page cache.
- Fine grids, large areas, intricate polygons and long lists are worked out in child processes, and no longer hold up other analysts.
- Subscribers share their polls, so a crowd of them gets no 503. Idle connections take little memory, and servers give back what a peak took.
- Steps, reads and subscriptions no longer slow down after thousands of restarts, withdrawals or backfills. A refused step no longer sends a client's reads to other sites.
- Status shows lost fields without waiting for repair, and names a member that etcd waits for. It no longer counts expired data in `unsealed_bytes` or `live_steps`, forecasts from a new site's first burst,
  shows a gateway that has just started as `DOWN`, or counts a damaged copy that only waits for a stopped clean-up. `seal` returns only once the stripes that it replaced are freed.

### New

- **Sign-in.** Gateways can accept an OIDC provider's tokens, which `cubelake login` and the web page fetch and renew. `cubelake token` gains `list`, `readmit` and `print`.
- **Cubes.** Fields are sealed in stripes of 1,024 steps, so a long series takes far fewer disk reads. Series in IEEE packing are as quick as others, except for float64 with a bitmap.
- **Attempts and corrections.** `ingest` takes `attempt`, `replace` and `dry_run`, `withdraw` takes `site`, `free` and `dry_run`, and `reinstate` undoes a withdrawal. Receipts say what was hidden. There is a tutorial for modellers.
- **Schedules.** Every run has one, declared or else inferred at ingest. Receipts, `ls` and `/v1/simulations` show it. `lake.declare`, `cubelake declare` and `POST /v1/schedules` correct it, and `lake.keys(..., whole=True)` reports holes.
- **Copies.** `lake.copy` and `cubelake copy` take a run to another site before it expires.
- **Ingest.** `cubelake ingest --follow` saves what a running job pipes into it, a step at a time. `ingest` reads zip archives, and `expires` takes years and months, as in `10y` or `"6 months"`.
- **Statistics.** `year_starts` gives water years. A selection that recurs, such as `month=6/7/8` or `time=12`, makes whole periods. `series.measure` and JSON's `per` say over what time an amount came together. A simulation's listing gives the `statistics` that suit each parameter, with their units.
- **Portfolios.** Points can be a DataFrame, or a Parquet or Excel file, and `name` chooses the column of names. `nearest: valid` takes the nearest cell that has values.
  UTF-16 is read. A row of `#N/A`, an open quote or a rounded id is an error, where it lost points or their ids.
- **The lazy view** reads stations as quickly as `extract`, and takes a mean, minimum or maximum over time at the data.
- **Grids and maps.** `grid=HN128` works, and so does a global `grid` as GRIB when its step does not divide 360. A rotated grid's mapping has `earth_radius`, which GDAL needs. `plot` draws maps without gaps, with coasts and borders.
- **Costs.** `cost` gives `disk_reads`, `disk_bytes` and `disk_seconds`, and its `node_seconds` follow the sealed form.
- **HTTP.** There is `POST /v1/place`. In `GET /v1/simulations`, `search` takes "member 3", "850 hPa" and "2m". Simulations there have `found`, sites have `gaps`, and parameters have `times`, `periods`, `spacing` and `dated_by_end`.
  EDR names WKT's order when a latitude is beyond 90, and `https_proxy` may hold a user and a password.
- **Monitoring.** `monitoring/` has Prometheus alert rules and a Grafana dashboard.
- **Fault checks.** They strike whole machines, jump clocks by days, restore snapshots, fill a site and hang a third disk. They judge attempts side by side, joins, publishing and reinstating, and demand a cause for every refusal.

## 0.2.0

### No longer true of: upgrading a lake

- rolling restart. A plain `pip install .` is now only the client and its commands.
- **Do not run `deploy` yet:** it issues certificates that old nodes refuse. Meanwhile plain extractions and ingest go on.
- Reductions, EDR, the web page and the new `cubelake ls` wait until all that they touch is upgraded.
- A local cluster needs only `cubelake down` and `cubelake up`.
- Once all its gateways and nodes are up and new, a site moves to format 2 by itself. **There is no way back after that.**
- `cubelake status` shows what it waits for.

### No longer true of: upgrading a program

- Uses `reduce`: Upgrade its client, which is told so. One that reads a reduction's frames itself should ask for `format=json`, `csv` or `netcdf`.

### No longer true of: changed results

- Some background jobs and calls have new names in logs and in `failing_jobs`.
- **Slower than before:** downloading sealed fields takes nodes several times the CPU, and up to 45 times in complex packing.
- Catching up with a subscription takes nearly twice as long. Series in CCSDS are several times slower until their fields are sealed.

### Fixed losses and crashes

- Renaming nodes, or moving their disks, deleted data. Data is now placed on disks, and another lake's disk or catalog is refused untouched.
- An older copy of the catalog was believed, and its sequences were used again. A damaged embedded catalog is now rebuilt from the nodes.
- A gateway that rebuilt a damaged catalog could undo what another gateway committed meanwhile.
- A copy is removed only after the others were reread. Whatever goes but for expiry is kept aside for three days, and an unusually
  large clean-up stops for `cubelake cleanup`.
- After a rescue, a lost `extend` let confirmed fields expire. No step now expires for three days, so that it can be repeated.
- An answer that was damaged while it waited on a gateway's disk, as JSON or for Polytope, was sent as it was.
- A corrupt field in a packing such as JPEG was refused, and then crashed its gateway.
- A hung or failing disk marks its node down, and no longer holds up the site's commits. Lost fields and failing jobs show in status and metrics.

### New

- Sealed storage, with erasure codes in place of three copies and three series copies.
- Gateways warm their links to other sites when they connect, with 16 MB for each partner.
- Requests and ingest take less CPU. Large fields go from the writer straight to a node.
  Series in complex packing (GFS, HRRR) no longer wait for ecCodes.
- Uploads take an `Idempotency-Key`, so a late retry brings back no step that has gone.
- Simulations: `supersede`, `withdraw`, `as_of`, schedules, `join`, and subscriptions by selector.
- Projects with embargoes and quotas. Status gives the date on which a site will be full.
- Statistics in stages, over time, members and each polygon of a file.
- A lazy xarray view, `grid` and `interpolation`, and NetCDF that CDO reads.
- The request keys `valid` and `match`. GeoPackage, compressed GRIB, and more of MARS's spellings.
- A web page on OpenLayers and uPlot. It needs a browser from 2024 or later.
- Point series cross links in 2 to 3 bytes a value, with parity against a lost packet. A crowd is queued instead of refused.
- `cubelake.connect` reads `CUBELAKE_CA`, as the commands do.
- `cubelake ls LAKE WORD` searches. There are tutorials for analysts and operators.
- A deterministic simulator.

## Commit 5a6c5d5

Every stored format is still at version 1.

- **`cubelake rescue`** goes on after a site has lost its catalog and two nodes, and says what may be lost.
  Upgrade the whole site first: an older gateway ignores the seals that it puts on streams.
- **Fixed: a lost catalog could be rebuilt without its last changes**, from a checkpoint that a lagging gateway
  gave to emptied nodes, or as a new site if the one node with records was silent. A new site now needs all its nodes to start.
- **Fixed: a token outlived the revocation of its subject** if a gateway's clock was wrong. If one was, revoke such tokens by `--id`.
- **Fixed: a key was listed only as `expired`** although a silent site might still hold it. It is now listed as `unreachable` too.
  A refusal's total counts it once, but a sum of the entries' `count` has it twice.
- **Fixed: repair could stop with copies missing, and the status show nothing to repair**, if the gateway that does the
  upkeep was cut off from its nodes and catalog for a few seconds meanwhile. A further lost disk could then lose fields.
  A restart of the site's gateways, as in this upgrade, finds such copies. The status now also counts each node
  that this gateway has yet to look at, so `settle` waits for it.
- **Fixed: a client could be refused its own site's fields** while that site's links were cut, if it also
  subscribed to a stream elsewhere, or polled one with `lake.call`. Its reads had moved to other sites' gateways.
- Fixed: a gateway whose clock lay outside its certificate's dates answered requests for other formats with 401.
  It is now 503, so clients try another gateway.
- Fixed: a lost or slow machine with many nodes could hold up a site's ingest for 3 or 10 seconds a node. The error
  then named a cause from the gateway's start.
- Fixed: two repairs of a volume at once could store its fields twice on a node, which wasted the space.
- A local cluster's link can be cut or healed while all its servers are killed.
- Answers cross long links in fewer round trips, and large ones give way to small ones on a full link.
  Gateways ask for BBR towards clients too.
- An etcd catalog of another format version is refused. A gateway that cannot apply a log entry exits.
- A gateway starts sooner, and takes over the upkeep without checking every volume. After a whole site
  restarts, `settle` now waits until its volumes are checked.
- **A series' volumes share nodes**, so a request over large fields calls a few nodes of a site, not most.
  Stored volumes stay where they are. New: the settings `volume_bytes` and `lane_step_bytes`, the metric
  `read_nodes`, and calls to nodes in the reports of `cubelake bench`.
- Requests over many short streams or many volumes are planned and read faster.
- **Fixed: cells in the wrong place** on reduced Gaussian grids: GRIB1 sub-areas cut by older
  software, whole circles that do not start at Greenwich, and rows that count only their sub-area.
  Latitudes that contradict the scanning mode, and an unknown HEALPix order, are no longer guessed
  at: extraction is refused. So it is for sub-areas whose header and ecCodes disagree.
  - Stored circles are placed rightly at once. Stored HEALPix of an unknown order is refused, as are
    older GRIB2 sub-areas across Greenwich and rows that count only a narrow sub-area.
- **Fixed: a statistic over successive runs** (GRIB2 `typeOfTimeIncrement` 1) was dated one period
  early in reductions and time bounds.
- **Fixed: a seasonal mean was dated by its forecast's start**, not its `fcmonth`, in time bounds and reductions.
- Fixed: an `expver` with capitals in its GRIB was not found by that spelling.
- **Fixed: Polytope point answers lost values in earthkit** when two grids shared the cell, or when member 0
  came with a field that has no members. One field asked for on two grids is now two variables.
- **Fixed: EDR left steps out** of a collection of many forecast runs, and all but the first run of a named
  operational stream. A repeated query parameter, of which only the last counted, is refused: use commas.
- **Fixed: a CSV of stations** with a column such as `Station's latitude` or `Latitude(s)` was read as degrees south.
- Fixed: a NetCDF answer that passed its size limit kept its disk space until the worker ended.
- A volume whose files vanish from a running node is reported as damaged, and repaired.
- A small request for another format no longer waits for a worker to start after a large or an abandoned one.
- An overloaded gateway refuses new connections' requests in a fraction of a second, not in seconds.
- **Fixed: a reduced period could be marked whole**, or refused, wrongly when its series changed grid.
- Fixed: an area left out the repeated columns of a grid wider than 360°, and `class=to` was no valid
  request. A GRIB1 field with far more values than cells is refused at ingest, in a replay too.
  A stored one keeps its scrambled values, as nothing in the catalog shows the fault.
- A whole answer of thousands of series is judged five times faster, and none holds up a gateway.
- Large fields are saved faster, hold up reads less, and stay out of a node's page cache.
- Writers of large steps move from a busy gateway to a lighter one. Receipts gain `lighter_gateway`.
- A subscriber hears of a step that another gateway saved within about 50 ms, not 250.
- `ingest` sorts a file of many new variables up to twice as fast.
- Lifetimes may be words, such as `90 days`. A refusal of `param=t2m` names `2t`.

## 0.1.0

The first release. Every stored format is at version 1.

- **Ingest** of GRIB 1 and 2, from files or a running simulation, in whole or multi-part steps, with
  three copies and a stated expiry.
- **Extraction** across sites with MARS keys and Polytope's features, GeoJSON, shapefiles and station
  lists, on HEALPix, Gaussian, latitude-longitude, rotated, projected and unstructured grids.
- A byte index for CCSDS and simple packing, and a time-ordered series copy on each node.
- Exact means, sums and extremes over areas and periods, computed on the nodes.
- Whole-field download, listing, cost estimates, and subscriptions with named cursors.
- **Interfaces:** a Python client (xarray, pandas, NetCDF, Zarr, Parquet, CSV, JSON, plots), the
  `cubelake` command, an HTTP API with an OpenAPI description, the Polytope protocol, OGC API-EDR and
  a web page.
- **Operation:** a catalog in SQLite or supervised etcd that can be rebuilt from the nodes; repair,
  scrubbing and draining; fair sharing; TLS and tokens; Prometheus metrics and JSON logs; and
  `cubelake federation init` for real machines.
- **Tools:** `cubelake up` for a federation on one machine with slow and cut links, `cubelake demo`,
  `cubelake verify`, `cubelake bench`, and a check of the promises under faults.
