"""`status`: what runs, and what each site's gateway says of it."""

import json
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import click
import msgspec
from rich.text import Text

import cubelake
from cubelake.cli.access import access_options, local_cluster, open_lake
from cubelake.cli.display import (
    counted,
    describe_link,
    print_table,
    printable,
    size_text,
    time_text,
)
from cubelake.cli.operating.maintenance import maintenance_lines
from cubelake.cli.options import json_option
from cubelake.errors import Unavailable
from cubelake.protocol.status import CatalogStatus, NodeStatus, SiteStatus

Report = dict[str, Any]
SEALED_SIZE = 1.1  # about, beside the GRIB
RENEW = 60 * 86400.0  # before a certificate ends
LONG_LAG = 900.0  # seconds, of a mirror


@click.command()
@click.argument("lake")
@click.option("--site", help="Only this site.")
@json_option
@access_options
def status(lake: str, site: str | None, as_json: bool) -> None:
    """Show processes, capacity, copies and links."""
    report: Report = {"sites": {}}
    if cluster := local_cluster(lake):
        from cubelake.local.report import process_report

        report = process_report(cluster)
    impatient = cubelake.Timeouts(retry=0, silence=10)
    with open_lake(lake, site, impatient, even_if_down=True) as connected:
        names = [connected.site] if site else list(connected.sites)
        with ThreadPoolExecutor(len(names)) as threads:
            answers = threads.map(lambda name: _ask(connected, name), names)
        report["sites"] = {
            name: {"url": connected.sites[name][0]} | report["sites"].get(name, {}) | answer
            for name, answer in zip(names, answers, strict=True)
        }
    for of_site in list(report["sites"].values()):
        for name in report["sites"].keys() & of_site.get("maintenance", {}).get("accounts", {}):
            report["sites"][name]["in_maintenance"] = True
    if as_json:
        click.echo(json.dumps(report, indent=2))
        return
    for name, of_site in report["sites"].items():
        _print_site(name, of_site)
    for link in report.get("link_processes", []):
        conditions = describe_link(link["delay"], link["loss"], link["rate"], link["cut_from"])
        click.echo(f"{link['name']} ({_process_state(link)}): {conditions}")


def _ask(lake: "cubelake.Lake", site: str) -> Report:
    try:
        return {"reachable": True, **lake.status(site)}
    except Unavailable as error:
        return {"reachable": False, "error": str(error)}


def _print_site(name: str, report: Report) -> None:
    click.secho(printable(f"{name}  {report['url']}"), bold=True)
    seen = msgspec.convert(report, SiteStatus) if report["reachable"] else None
    if seen:
        lines = [*_catalog_lines(seen.catalog), *_space_lines(seen), *_health_lines(seen)]
    elif report.get("in_maintenance"):
        lines = ["closed for maintenance, and switched off or out of reach"]
    else:
        lines = [f"UNREACHABLE: {report['error']}"]
    for line in lines:
        click.echo(printable(f"  {line}"))
    _print_processes(report.get("processes", []), seen.nodes if seen else [])
    click.echo()


def _print_processes(processes: list[Report], nodes: list[NodeStatus]) -> None:
    """A local cluster shows every process. Of any other lake, only the disks are known."""
    columns = ["state", "used", "free", "volumes", "clock"]
    if processes:
        by_name = {node.name: node for node in nodes}
        rows = []
        for process in processes:
            rows.append(_process_row(process, by_name.get(process["name"])))
            rows += [_disk_row(one, "") for one in nodes if one.node == process["name"]]
        print_table(["name", "pid", *columns], rows)
    elif nodes:
        print_table(["name", *columns], list(map(_disk_row, nodes)))


def _disk_row(disk: NodeStatus, *blanks: str) -> list[str | Text]:
    return [disk.name, *blanks, _coloured(_node_state(disk)), *_disk(disk)]


def _process_row(process: Report, node: NodeStatus | None) -> list[str | Text]:
    state = _process_state(process)
    if node and state == "up":
        state = _node_state(node)
    pid = str(process["pid"]) if process["alive"] else ""
    return [process["name"], pid, _coloured(state), *_disk(node)]


def _coloured(state: str) -> Text:
    return Text(state, "green" if state == "up" else "red")


def _node_state(node: NodeStatus) -> str:
    if not node.up:
        return _down(node)
    return "draining" if node.draining else "up"


def _down(node: NodeStatus) -> str:
    return "REFUSED" if node.refused else "SILENT"


def _process_state(process: Report) -> str:
    return "STOPPED" if not process["alive"] else "PAUSED" if process["paused"] else "up"


def _disk(node: NodeStatus | None) -> list[str]:
    if node is None:
        return []
    damage = f" ({node.damaged_volumes} damaged)" if node.damaged_volumes else ""
    sizes = [size_text(size) if node.up else "" for size in (node.used_bytes, node.free_bytes)]
    return [*sizes, f"{node.volumes:,}{damage}", f"{node.clock_offset:+z.1f} s" if node.up else ""]


def _catalog_lines(catalog: CatalogStatus) -> Iterator[str]:
    state = "available" if catalog.available else "UNAVAILABLE"
    held = f"{counted(catalog.streams, 'stream')}, {counted(catalog.live_steps, 'step')}"
    yield f"catalog: {state}, {held}, format {catalog.format}"
    if catalog.trouble:
        yield f"trouble: {catalog.trouble}"
    if catalog.streams_to_reread:
        yield f"upgrade: {counted(catalog.streams_to_reread, 'stream')} to read again"
    members = [m.name if m.healthy else f"{m.name} (NOT READY: {m.note})" for m in catalog.members]
    if members:
        yield f"members: {', '.join(members)}"
    if catalog.log_holders:
        yield f"log:     {', '.join(catalog.log_holders)}"
    if catalog.written_off:
        yield f"log:     no start waits for {', '.join(catalog.written_off)}"


def _space_lines(seen: SiteStatus) -> Iterator[str]:
    tiers = seen.tiers()
    main, flash = tiers["main"], tiers.get("flash")
    left = max(0, main.free - (flash.used if flash else 0))
    data, parity = seen.code or (1, seen.copies - 1)
    cost = (data + parity) / data * (SEALED_SIZE if seen.code else 1)
    room = f"room for {size_text(int(left / cost))} of GRIB, {cost:.2g} times over"
    yield f"space:   {size_text(main.used)} used, {size_text(main.free)} free: {room}"
    if flash:
        yield f"flash:   {size_text(flash.used)} used, {size_text(flash.free)} free"
    when = time_text(seen.full_at) if seen.full_at else "not within 30 years"
    daily = size_text(round(seen.intake * 86400))
    yield f"full:    {when}, at {daily} of GRIB a day, expiry counted"
    for one in seen.projects:
        kept = size_text(one.bytes) + ("" if one.quota is None else f" of {size_text(one.quota)}")
        yield f"project: {one.project} keeps {kept} in {counted(one.simulations, 'simulation')}"
    if seen.code:
        code = f"{data}+{parity} shards, of which any {parity} may be lost"
        if seen.least_parity is not None and seen.least_parity < parity:
            code = f"{data}+{parity} shards, but older stripes may lose only {seen.least_parity}"
        yield f"sealing: {seen.unsealed_share:.0%} not yet sealed; {code}"
    elif why := why_copies_stay_missing(seen):
        yield f"sealing: {why}"


def why_copies_stay_missing(seen: SiteStatus) -> str | None:
    if not seen.code and seen.least_parity is not None and seen.least_parity < seen.copies - 1:
        return f"stripes lack the parity for {seen.copies} copies until `sealing` is turned on"
    return None


def why_a_drain_stays(seen: SiteStatus) -> str | None:
    if not seen.code and seen.shards_to_drain > sum(not node.draining for node in seen.nodes):
        return f"too few nodes are left for {seen.shards_to_drain} shards, until `sealing` is on"
    return None


def _alarms(seen: SiteStatus) -> Iterator[str]:
    """Yields a line for each thing that an operator must see to."""
    if seen.lost_fields:
        streams = ", ".join(seen.lost_streams)
        yield f"LOST:    {counted(seen.lost_fields, 'field')}. Send again: {streams}"
    for why in sorted({node.unfit_file_system or "" for node in seen.nodes} - {""}):
        yield f"NOT SAFE: data is on {why}"
    if cause := why_a_drain_stays(seen):
        yield f"STOPPED: {cause}"
    if seen.clock_jump:
        jump = f"{abs(seen.clock_jump) / 3600:,.1f} hours {'on' if seen.clock_jump > 0 else 'back'}"
        yield (
            f"CLOCKS:  they jumped {jump}, or the site was off. No step expires because of that"
            f" yet. If they are right: `cubelake accept-clocks --site {seen.site}`"
        )
    for job in seen.failing_jobs:
        yield f"FAILING: {job.job} on {job.process}: {job.error}"
    yield from (f"{_down(n) + ':':<8} {n.name}: {n.trouble}" for n in seen.nodes if n.trouble)
    for node in seen.nodes:
        if node.held_volumes:
            yield f"STOPPED: {node.name}: its clean-up is unusually large. See `cubelake cleanup`"


def _health_lines(seen: SiteStatus) -> Iterator[str]:
    waiting = f"{seen.repairs_waiting - seen.repairs_sweeping:,} checks or repairs waiting"
    routine = f", {seen.repairs_sweeping:,} for a routine check" if seen.repairs_sweeping else ""
    yield f"copies:  {seen.missing_copies:,} missing, {waiting}{routine}"
    yield from _alarms(seen)
    yield from maintenance_lines(seen.site, seen.maintenance)
    if aside := sum(node.aside_bytes for node in seen.nodes if node.up):
        yield f"aside:   {size_text(aside)}, removed and kept for now"
    last = "not seen" if seen.since_last_step is None else f"{seen.since_last_step:,.0f} s ago"
    pending = counted(seen.catalog.pending_steps, "step")
    yield f"ingest:  lag {seen.ingest_lag:.1f} s, last step {last}, {pending} lacking parts"
    for mirror in seen.mirrors:
        label = "BEHIND: " if mirror.lag > LONG_LAG else "mirror: "
        runs, why = counted(len(mirror.simulations), "run"), mirror.trouble
        yield f"{label} {mirror.id}, of {runs}, lags {mirror.lag:,.0f} s" + (
            f": {why}" if why else ""
        )
    links = [
        f"{link.gateway} {f'{link.round_trip * 1e3:.0f} ms' if link.up else 'DOWN'}"
        + ("" if link.same_config else " (ANOTHER CONFIG)")
        for link in seen.links
    ]
    yield f"links from {seen.gateway}: {', '.join(links) or 'none'}"
    if seen.certificate_end and seen.certificate_end < seen.time + RENEW:
        holder, end = seen.certificate_holder or seen.gateway, time_text(seen.certificate_end)
        yield f"RENEW THE CERTIFICATES: that of {holder} ends {end}"
