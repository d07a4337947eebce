# All the promises, for the next testers

A model that wrote none of the lake drew up this list from the manual of version 0.4. Six rows were later brought up to format 6, and the manual decides wherever the two differ.
They add to the [five promises](../../README.md#the-promises), which the record also judged. The open bugs are the [known issues](../../README.md#known-issues).

The last column says how an independent tester checked each on real processes. *Record* is a record of clients' requests under load and faults, and *Script* is one plain case.
*Neither* means that only the project's own tests hold the promise. [What the testers found](../testing-format-6.md) has the runs.

## Saving and expiry

| Id | Promise | Page | Checked by |
| --- | --- | --- | --- |
| S1 | An acknowledged field stays readable until its expiry, through crashes, restarts and an operator's slips. | promises.md | Record |
| S2 | An acknowledged step is synced on three nodes, or on two if only two answer. | ingest.md | Record |
| S3 | Every request begun after an acknowledgement sees the whole step, and none sees part of one. | promises.md | Record |
| S4 | A `lake.step` block is saved when it ends, and not at all if anything in it failed. | ingest.md | Record |
| S5 | A step in parts is unreadable until all are saved, and is discarded after an hour with no new part. | ingest.md | Record |
| S6 | The same bytes again are `replayed`, and a retry with one `Idempotency-Key` never saves twice. | ingest.md | Record |
| S7 | Other bytes for a saved key get `Conflict`, unless the upload may replace the field. | ingest.md | Record |
| S8 | Ingest gets `StorageFull` if under three nodes have room, and `Unavailable` if under two answer. | ingest.md | Script |
| S9 | Truncated or corrupt GRIB, or foreign bytes beside the messages, gets `BadGrib`. | keys.md | Script |
| S10 | Sending all of a step's `lost` fields again restores them. | ingest.md | Script |
| S11 | A request begun before an expiry has 15 minutes to finish, and later ones list the fields as `expired`. | ingest.md | Record |
| S12 | A begun answer keeps its expiring steps even if a gateway that it reads from restarts. | ingest.md | Record |
| S13 | `extend` gives a later expiry to all steps that are not hidden, at every site. | changes.md | Record |
| S14 | No step expires through a minority's wrong clocks or a jump of all clocks, even after restarts. | operations.md | Record |

## Storage, disks, repair, sealing and cached copies

| Id | Promise | Page | Checked by |
| --- | --- | --- | --- |
| D1 | Two disks, or one failure domain, may lose their data before repair ends with no field lost. | promises.md | Record |
| D2 | A disk that hangs, fails or fills does not affect its node's other disks. | disks.md | Record |
| D3 | A disk is added or replaced without a restart, and moved within its site without copying. | disks.md | Record |
| D4 | A node or catalog refuses to start where a synced write could be lost, as in memory or on NFS. | disks.md | Script |
| D5 | Another lake's disk, or a copy of one in use, is `REFUSED` and left untouched. | disks.md | Script |
| D6 | Surplus data is kept aside for three days, and `cleanup --restore` or `--save` gets it back. | disks.md | Script |
| D7 | Clean-up stops once a day's exceeds both 16 volumes and a quarter of the disk. | disks.md | Neither |
| D8 | A site seals by itself, and every sealed message comes back byte for byte. | sealing.md | Record |
| D9 | Each shard has its own failure domain, with two parity shards, or three from ten domains. | sealing.md | Record |
| D10 | A read whose node is down, slow or damaged is rebuilt from other shards. | sealing.md | Record |
| D11 | A down node's data is rebuilt after ten minutes, or after 5 s if it has lost two disks. | sealing.md | Record |
| D12 | Every node rereads its whole disk at least every 21 days, and mends damaged blocks. | sealing.md | Record |
| D13 | A full site refuses ingest, but still repairs data and frees what has expired. | sealing.md | Script |
| D14 | A cached copy changes no answer, and a damaged one is dropped for the stripe. | cached-copies.md | Record |
| D15 | Cached copies take at most `cached_share` of a disk, and go within seconds of expiry. | cached-copies.md | Script |

## Catalog and etcd

| Id | Promise | Page | Checked by |
| --- | --- | --- | --- |
| C1 | A site with two gateways, three nodes and three members serves while any one machine is down. | operations.md | Record |
| C2 | After a power cut a site serves once its catalog is back, and every disk is back or has been given up. | catalog.md | Record |
| C3 | Changes go on with three of five holders down, and a holder silent for 30 s is replaced. | catalog.md | Script |
| C4 | A catalog that returns empty, damaged or behind is rebuilt from the nodes. | architecture.md | Record |
| C5 | If a holder stays away after a power cut, every call fails with its name. | catalog.md | Script |
| C6 | With `never_restored`, a site starts by itself with any one machine missing. | catalog.md | Script |
| C7 | One etcd member may restart with any disk while the catalog serves. | etcd.md | Record |
| C8 | A SQLite catalog on a full disk still opens, and the site serves reads. | etcd.md | Script |
| C9 | A site that lost its catalog and two holders refuses every call, naming `cubelake rescue`. | catalog.md | Script |
| C10 | An old catalog store and its replacement cannot both write. | architecture.md | Script |
| C11 | `deploy` refuses to move a catalog, and an interrupted `catalog move` can be repeated. | catalog.md | Script |

## Values, keys and places

| Id | Promise | Page | Checked by |
| --- | --- | --- | --- |
| V1 | Every value has ecCodes' float64 bits and the right time, place and name; a missing cell is NaN. | promises.md | Record |
| V2 | A field keeps its MARS keys, and gains further ones where two fields could share a key. | keys.md | Script |
| V3 | Equal `gridspec` names mean the same cells in the same order. | keys.md | Script |
| V4 | A result's time is ecCodes' valid time, except in the listed cases. | keys.md | Script |
| V5 | `--set` changes any key but `gridspec` and `undated`, and never the bytes. | keys.md | Script |
| V6 | A point takes the nearest cell on the sphere, and results keep order and duplicates. | features.md | Script |
| V7 | A point or shape off a regional grid is refused or listed as `uncovered`; only a box or frame crops. | features.md | Script |
| V8 | `nearest: valid` takes the nearest cell with values in each series' first field. | features.md | Script |
| V9 | An area takes the cells whose centres are inside or within 1e-9°, also across the date line. | features.md | Script |
| V10 | GeoJSON, shapefiles and GeoPackages may be in any reference system that PROJ knows. | features.md | Script |
| V11 | Interpolation is marked, never extrapolates, and takes the nearest cell for codes. | features.md | Script |
| V12 | Coordinates agree with ecCodes 2.50, except in eight listed cases. | features.md | Script |
| V13 | A grid file must match its fields, and a request is refused if two sites' files disagree. | features.md | Script |

## NetCDF, Zarr and calendars

| Id | Promise | Page | Checked by |
| --- | --- | --- | --- |
| N1 | NetCDF and Zarr values are xarray's as float64, with NaN wherever xarray or netCDF4 masks. | netcdf.md | Record |
| N2 | Nothing is saved if any file is refused, and `skipped` names each variable left out. | netcdf.md | Script |
| N3 | The fields of one time become one step, whatever files they came from. | netcdf.md | Record |
| N4 | CMIP's attributes and any further dimension become keys, and results keep units, names and `cell_methods`. | netcdf.md | Script |
| N5 | Other units or time methods for saved keys get `Conflict`, and no series or statistic mixes them. | netcdf.md | Script |
| N6 | A period is chosen by its start, and results give the file's own time with bounds. | netcdf.md | Script |
| N7 | A saved period sent with another time stamp gets `Conflict`. | netcdf.md | Script |
| N8 | Regular, Gaussian, rotated, HEALPix, projected, curvilinear and unstructured grids are recognised. | netcdf.md | Script |
| N9 | A run has any one CF calendar, and a field with an impossible date or another calendar is refused. | calendars.md | Script |
| N10 | A requested date that a non-Gregorian calendar lacks is skipped, and is not missing. | calendars.md | Script |
| N11 | Statistics take the calendar's own months, seasons and years. | calendars.md | Script |
| N12 | A `FieldWriter`'s values come back exactly, with masked cells as NaN. | calendars.md | Script |

## Requests, schedules and missing keys

| Id | Promise | Page | Checked by |
| --- | --- | --- | --- |
| R1 | A request that lacks any field raises `Incomplete`, or with `partial` is marked and lists the gaps. | missing-data.md | Record |
| R2 | Each gap has the right reason and a key that is a valid request, and an empty answer is incomplete. | missing-data.md | Record |
| R3 | A request means the same as a dict or as MARS, JSON or YAML text. | requests.md | Script |
| R4 | MARS text means what it does in metkit 1.22 or is refused, except in the listed cases. | requests.md | Script |
| R5 | A key may be left out while one value is stored; otherwise the error lists the choices. | requests.md | Record |
| R6 | An unknown key is an error, and an unknown value is missing data. | requests.md | Script |
| R7 | `valid` selects by valid time, and reports steps and times that forecasts lack. | requests.md | Script |
| R8 | A join takes each time from the first listed run that has it, and refuses an unordered overlap. | requests.md | Script |
| R9 | While a site is silent, `all`, a join or an open range is incomplete. | missing-data.md | Record |
| R10 | No answer that leaves out a key is whole while a site is silent. One that went without a site names it in `unheard`. | missing-data.md | Record |
| R11 | A dead or slow site does not hold up requests for runs that it never had. | CHANGELOG.md | Record |
| R12 | A cut-off site keeps ingesting, and serving what it holds. | architecture.md | Record |
| R13 | Undeclared, a parameter's interval is the widest that fits all steps ever saved at any site. | schedules.md | Script |
| R14 | An answer that rests on an undeclared schedule names those keys in `inferred`. | schedules.md | Script |
| R15 | What is due does not depend on the order in which steps arrived, or on their sites. | schedules.md | Script |
| R16 | A range needs every scheduled time in it, and `all` every one in the run's span. | schedules.md | Record |
| R17 | A declared schedule is due from its first date, and to the end of each begun forecast. | schedules.md | Script |
| R18 | Every variable but a constant is due throughout the span, and each member at every level. | schedules.md | Script |

## Statistics, indices and maps

| Id | Promise | Page | Checked by |
| --- | --- | --- | --- |
| T1 | A reduction has the bits that the manual's code gives on the unreduced answer. | reductions.md | Record |
| T2 | Stages run in order, and each parameter may have its own statistic and threshold. | reductions.md | Script |
| T3 | A field counts in the period in which it starts, in UTC or at `utc_offset`. | reductions.md | Script |
| T4 | A statistic that lacks a step, member or model is refused or marked as not whole. | reductions.md | Script |
| T5 | `whole_only` drops broken periods, but hides no missing field. | reductions.md | Script |
| T6 | No spell or running window crosses a gap or a step that was not asked for. | reductions.md | Script |
| T7 | A percentile threshold is xclim's `percentile_doy`, and nothing is whole if its baseline lacks a day. | reductions.md | Script |
| T8 | An area statistic weighs cells by size, skips missing ones, and reports `share`. | reductions.md | Record |
| T9 | `ensemble-mean` takes the control and all members, but no spread or deterministic run. | reductions.md | Script |
| T10 | A meaningless statistic, or one over fields that overlap in time, is refused with the reason. | reductions.md | Script |
| T11 | Running totals are subtracted first, and rain that falls by more than its packing explains is refused. | reductions.md | Script |
| T12 | A zonal mean has a result for each row, from south to north. | reductions.md | Script |
| T13 | Conservative box means keep the global integral to one part in 10⁷. | features.md | Script |

## Attempts, restarts, withdrawals, copies and snapshots

| Id | Promise | Page | Checked by |
| --- | --- | --- | --- |
| A1 | An upload hides only the fields whose bytes it changes. | simulations.md | Record |
| A2 | A higher attempt takes over a step by sending all of it, and lower ones then get `Conflict`. | simulations.md | Record |
| A3 | An upload that would mix two attempts gets `Conflict`, and their parts never form one step. | attempts.md | Record |
| A4 | An attempt below the run's highest cannot replace what an unnumbered upload saved. | simulations.md | Script |
| A5 | `restart` hides lower and unnumbered output in its range at every site, and keeps such uploads out. | simulations.md | Record |
| A6 | A step half replaced behind a cut is listed as `mixed`, and cannot be copied. | attempts.md | Record |
| A7 | No answer combines a site that knows of an attempt with one that does not. | attempts.md | Record |
| A8 | Rival bytes for one key get `Conflict` until one version is withdrawn. | changes.md | Record |
| A9 | `replace` hides the changed fields at every site, and the new ones last at least as long. | simulations.md | Record |
| A10 | `withdraw` hides fields and their copies at every site, and spares those saved after the call. | changes.md | Record |
| A11 | `reinstate` undoes a withdrawal, except for keys since expired or saved again. | simulations.md | Record |
| A12 | `withdraw`, `reinstate` and `release` are safe to repeat, and change nothing if refused. | changes.md | Record |
| A13 | Every receipt lists what it hid, and `dry_run` gives that receipt without the change. | simulations.md | Record |
| A14 | A copy keeps bytes, keys, name, attempts, schedule, project and grid file, and resumes after a cut. | changes.md | Record |
| A15 | A request reads the nearest copy, and turns to another if that fails. | simulations.md | Record |
| A16 | `release` frees a copy only once other sites have verified theirs and keep them at least as long. | simulations.md | Record |
| A17 | Of two sites that release the same fields at once, one gets `Conflict`. | changes.md | Script |
| A18 | `as_of` gives the same answer despite later changes, or is refused once a field expired or was released. | simulations.md | Record |

## Mirrors, release and maintenance

| Id | Promise | Page | Checked by |
| --- | --- | --- | --- |
| M1 | A mirror copies all that fits its selector, now or later, and outlasts restarts, cuts and its token's life. | mirrors.md | Record |
| M2 | All that the sources acknowledged before `caught_up`, and still serve, has been copied. | mirrors.md | Record |
| M3 | A withdrawal, correction or restart hides a mirrored field at the target too. | mirrors.md | Record |
| M4 | A mirrored field outlasts its source's, and is copied again if the target loses it. | mirrors.md | Script |
| M5 | A mirror shortens no expiry, and brings back nothing that expired or was released at the target. | mirrors.md | Script |
| M6 | A mirror copies only open runs and its token's projects, and stands still if that token is revoked. | mirrors.md | Script |
| M7 | A held-up mirror gives the reason in `trouble`, and goes on by itself once that is removed. | mirrors.md | Record |
| M8 | An ended mirror saves nothing after the call returns. | mirrors.md | Script |
| M9 | A step expires at a site as soon as its last field is released there. | changes.md | Record |
| M10 | Beginning and ending maintenance are safe to interrupt and to repeat. | maintenance.md | Record |
| M11 | A site in maintenance serves, saves and expires nothing, and `release` does not count its copy. | maintenance.md | Script |
| M12 | In maintenance `all` and joins work, and what only that site has is missing as `maintenance`. | maintenance.md | Record |
| M13 | Changes made elsewhere count for a closed site's fields at once, and it applies them before it serves. | maintenance.md | Record |
| M14 | Subscribers go on during maintenance, and hear each step once. | maintenance.md | Record |
| M15 | `--end` gets `Conflict` while another site is unreachable, unless `--stopped` names it. | maintenance.md | Script |

## Subscriptions

| Id | Promise | Page | Checked by |
| --- | --- | --- | --- |
| U1 | Each step is announced once and in order, as soon as it is readable, wherever it is written. | subscriptions.md | Record |
| U2 | A copy, release, expiry or the same bytes at a second site gives no event. | subscriptions.md | Record |
| U3 | Each withdrawal is announced once, before any version that replaces the field. | subscriptions.md | Record |
| U4 | Earlier steps and added fields come as `backfill`, and a reinstated field is announced again. | subscriptions.md | Record |
| U5 | An event's `key` names exactly its fields, whenever it is received. | subscriptions.md | Record |
| U6 | A late subscriber gets the steps that it missed, marked `expired`. | subscriptions.md | Record |
| U7 | The last event for a field always describes the version that stays. | subscriptions.md | Record |
| U8 | A subscription waits for a silent site, and at its `timeout` raises `Unavailable` naming it. | subscriptions.md | Record |
| U9 | Resuming from a `position`, a cursor or `Last-Event-ID` skips and repeats no finished step. | subscriptions.md | Record |
| U10 | Resuming is refused if it would miss something, as after a rescue. | subscriptions.md | Script |
| U11 | A `result` that combines fields uses the whole step at every site. | subscriptions.md | Script |

## Clients and connectors

| Id | Promise | Page | Checked by |
| --- | --- | --- | --- |
| I1 | The README's one line installs cubelake and runs a demo that checks its values against ecCodes. | README.md | Neither |
| I2 | Commands exit with 0 on success, 1 for a refusal or failure, and 2 for wrong arguments. | command-line.md | Script |
| I3 | If anything is missing, no file is written without `--partial`, and partial GRIB gets a `.missing.txt`. | command-line.md | Record |
| I4 | `ingest --follow` saves its last step only if it has the `--fields` count. That step, or an earlier short one, otherwise goes into a file. | command-line.md | Script |
| I5 | Threads and forked children may share a `Lake`, and all errors derive from `CubelakeError`. | python.md | Script |
| I6 | Without a C compiler, the client gives the same values. | python.md | Script |
| I7 | The client moves to another gateway if its own fails, and reads then go to other sites. | python.md | Script |
| I8 | An ambiguous or garbled station table, or an invalid coordinate, is refused. | python.md | Script |
| I9 | `save` marks a partial answer in every format, and replaces a file only once the new one is whole. | python.md | Script |
| I10 | In a Dataset, a combination without a field is NaN, with `NAME_present` false. | xarray.md | Script |
| I11 | The lazy view always reads the snapshot at which it was opened, and a gap raises `Incomplete`. | xarray.md | Record |
| I12 | The view's nearest `sel` finds `extract`'s cell, and its means equal xarray's up to rounding. | xarray.md | Script |
| I13 | NetCDF answers follow CF-1.11, and CDO reads them. | xarray.md | Script |
| I14 | polytope-client and earthkit-data scripts need only the gateway's address and a token. | polytope.md | Record |
| I15 | Polytope refuses an incomplete answer with its missing keys, unless `partial` is given. | polytope.md | Record |
| I16 | EDR's five queries choose cells as features do, and an incomplete one gets 409 with `missing`. | edr.md | Record |
| I17 | Every HTTP format keeps each value exactly, and an error always has its own status. | http-api.md | Record |
| I18 | `X-Partial`, `X-Missing`, `X-Inferred`, `X-Unheard` and `X-Snapshot` describe each formatted answer. | http-api.md | Record |
| I19 | `/openapi.json` describes every route's parameters, bodies and answers. | http-api.md | Script |
| I20 | The web page refuses missing data in red, or marks the plot and its downloads. | web-page.md | Script |
| I21 | The page's Copy gives a link, Python or a command, without the token. | web-page.md | Script |

## Access and security

| Id | Promise | Page | Checked by |
| --- | --- | --- | --- |
| X1 | Without TLS a process listens only on loopback, and only routes without data need no token. | security.md | Script |
| X2 | A `read` token changes no data, and a `write` token writes only at its one site. | security.md | Script |
| X3 | A site's admin issues and revokes only that site's tokens, and is only in its named projects. | security.md | Script |
| X4 | A revocation stops new calls at once, and a running upload within a second. | security.md | Record |
| X5 | Revoking an admin ends the tokens that it issued, unless `--keep-issued` is given. | security.md | Script |
| X6 | Logs never hold a token, and only gateways' machines get the secret. | security.md | Script |
| X7 | Only members see a project's run until it is published, and only its writers ever change it. | security.md | Record |
| X8 | A project's member must say whom a new run belongs to, and the run keeps that project. | security.md | Script |
| X9 | An outsider who writes with a project's keys is refused without learning whose they are. | security.md | Script |
| X10 | A non-owner hides an open run's fields only with a token for every site that has held it. | security.md | Script |
| X11 | Ingest beyond a project's quota gets `OverQuota`, counting withdrawn fields and waiting parts. | security.md | Record |
| X12 | Node and peer ports need a key, and a writer's permit is good for one field within 5 s. | security.md | Neither |
| X13 | A Polytope result's URL opens that result alone. | security.md | Script |
| X14 | A pickled lazy view holds a token that only reads, for at most a day. | xarray.md | Script |
| X15 | `usage` shows only runs that the caller may read, and other analysts only to admins. | mirrors.md | Record |
| X16 | A signed-in user with no grant gets 403, and changing a project needs one grant with role and project. | sign-in.md | Script |
| X17 | A provider's withdrawn key is refused within a minute, and tokens work while the provider is down. | sign-in.md | Script |

## The operator's tools

| Id | Promise | Page | Checked by |
| --- | --- | --- | --- |
| O1 | `deploy` keeps the secret, certificates and ports, restarts nothing, and works from an older backup. | operations.md | Script |
| O2 | Only `site create` creates a site, and it refuses one that may have held data. | operations.md | Script |
| O3 | A site that finds none of its data answers 503 instead of appearing empty. | disks.md | Script |
| O4 | A gateway that missed a change of sites or `sign_in`, or was removed, answers 503. | operations.md | Script |
| O5 | After `drain` and `settle`, a node holds nothing that the site needs. | tutorial-operator.md | Script |
| O6 | `settle` passes only when every site has all its disks, members and copies. | monitoring.md | Record |
| O7 | Tokens work at a new site at once, and revocations follow within seconds. | operations.md | Script |
| O8 | `rescue` alone changes nothing, and loses nothing if all gateways still hold the catalog. | catalog.md | Script |
| O9 | A rescue writes every unlisted field as GRIB, and keeps readable steps for at least three days. | catalog.md | Script |
| O10 | From 0.4 a lake upgrades one machine at a time, while reads and plain ingest go on. | CHANGELOG.md | Script |
| O11 | Lakes of formats 1 to 5 open, and sites move to 6 only once every process reads it. | formats.md | Script |
| O12 | A deploy and rolling restart renew certificates, and `status` warns 60 days ahead. | security.md | Script |
| O13 | `status` puts whatever needs attention in capitals, and each such word has an alert. | monitoring.md | Script |
| O14 | `/v1/health` passes only when that gateway can serve. | monitoring.md | Script |
| O15 | A gateway logs each request as a JSON line, with its outcome and `X-Request-Id`. | monitoring.md | Script |

## Limits and load

| Id | Promise | Page | Checked by |
| --- | --- | --- | --- |
| L1 | A request beyond a listed limit, such as 100,000 points, gets 413 with the limit in its message. | limits.md | Script |
| L2 | An overloaded lake refuses the excess at once with 429 and `Retry-After`, large answers first. | limits.md | Script |
| L3 | A slow link or one slow machine does not count as overload. | limits.md | Script |
| L4 | No request waits for ever behind newer ones. | CHANGELOG.md | Script |
| L5 | A point never waits for a map, and a large request beyond 2.5 GiB of memory gets 413. | limits.md | Script |
| L6 | The least served analyst goes next at a disk, and ingest and upkeep each get an eighth of its time. | limits.md | Neither |
| L7 | A client that reads nothing for 5 s is disconnected when other answers wait. | limits.md | Neither |
| L8 | A lost client's calls are cancelled at every site. | architecture.md | Neither |
| L9 | A node uses at most 8 GiB plus its three budgets, however many disks it has. | disks.md | Neither |
| L10 | Nodes decode only the bytes that a request needs. | README.md | Neither |
| L11 | `cost` estimates a cold request's disk reads, mostly within a factor of two. | limits.md | Neither |
