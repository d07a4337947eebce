"""The `cubelake` command. To add a command, write a module here and name it in COMMANDS."""

import importlib
import os
import sys

import click

from cubelake.errors import CubelakeError
from cubelake.host.extras import MissingExtra, naming_extras

# Each is `module:function`, imported only when it is run or listed.
COMMANDS = {
    "demo": "trying.demo:demo",
    "up": "trying.cluster:up",
    "down": "trying.cluster:down",
    "status": "operating.status:status",
    "usage": "operating.usage:usage",
    "link": "trying.link:link",
    "login": "login:login",
    "logout": "login:logout",
    "ingest": "data.ingest:ingest",
    "import": "data.imports:import_archive",
    "ls": "data.ls:ls",
    "extract": "data.extract:extract",
    "download": "data.extract:download",
    "export": "data.export:export",
    "subscribe": "data.subscribe:subscribe",
    "extend": "data.ingest:extend",
    "copy": "data.copy:copy",
    "mirror": "data.copy:mirror",
    "release": "data.copy:release",
    "withdraw": "data.runs:withdraw",
    "restart": "data.ingest:restart",
    "reinstate": "data.runs:reinstate",
    "declare": "data.runs:declare",
    "describe": "data.runs:describe",
    "publish": "data.runs:publish",
    "quota": "data.runs:quota",
    "seal": "operating.upkeep:seal",
    "drain": "operating.upkeep:drain",
    "maintenance": "operating.maintenance:maintenance",
    "accept-clocks": "operating.upkeep:accept_clocks",
    "settle": "operating.upkeep:settle",
    "cleanup": "operating.cleanup:cleanup",
    "rescue": "operating.rescue:rescue",
    "serve": "operating.serve:serve",
    "health": "operating.health:health",
    "federation": "operating.federation:federation",
    "site": "operating.site:site",
    "catalog": "operating.moving:catalog",
    "reload": "operating.reload:reload",
    "token": "operating.federation:token",
    "verify": "trying.verify:verify",
    "bench": "trying.bench:bench",
}

# Left alone, each of these libraries starts a thread for every core in every process.
THREAD_POOLS = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "NUMEXPR_NUM_THREADS")


class Commands(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMANDS:
            return None
        module, function = COMMANDS[cmd_name].split(":")
        try:
            with naming_extras("all"):
                return getattr(importlib.import_module(f"{__name__}.{module}"), function)
        except MissingExtra as error:
            return _unavailable(cmd_name, error)

    def invoke(self, ctx: click.Context) -> object:
        try:
            with naming_extras():
                return super().invoke(ctx)
        except BrokenPipeError:
            raise  # click ends quietly, as `| head` expects
        except (CubelakeError, OSError) as error:
            from cubelake.cli.display import printable

            message = str(error)
            if isinstance(error, CubelakeError) and error.request_id and error.status >= 429:
                message += f" (request {error.request_id})"  # Its operator can look into these.
            raise click.ClickException(printable(message)) from error


def _unavailable(name: str, error: MissingExtra) -> click.Command:
    """It is still listed, and says what to install."""

    @click.command(name, add_help_option=False, context_settings={"ignore_unknown_options": True})
    @click.argument("arguments", nargs=-1, type=click.UNPROCESSED)
    def refuse(arguments: tuple[str, ...]) -> None:
        """Needs cubelake[all]."""
        raise error

    return refuse


@click.group(cls=Commands, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(package_name="cubelake")
def cli() -> None:
    """A federated climate data lake.

    LAKE is a gateway's URL, or the folder of a local cluster.
    """


def main() -> None:
    for name in THREAD_POOLS:
        os.environ.setdefault(name, "1")
    # No command uses Dask, but xarray would load it to write a file, and that is slow.
    sys.modules.setdefault("dask", None)  # type: ignore[arg-type]
    cli(prog_name="cubelake")
