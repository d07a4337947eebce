"""The `cubelake` command. To add a command, write a module here and name it in COMMANDS."""

import importlib
import os

import click

from cubelake.errors import CubelakeError
from cubelake.extras import MissingExtra, naming_extras

# Each is "module:function", imported only when it is run or listed.
COMMANDS = {
    "demo": "demo:demo",
    "up": "cluster:up",
    "down": "cluster:down",
    "status": "status:status",
    "link": "link:link",
    "ingest": "ingest:ingest",
    "ls": "ls:ls",
    "extract": "extract:extract",
    "download": "extract:download",
    "subscribe": "subscribe:subscribe",
    "extend": "ingest:extend",
    "withdraw": "ingest:withdraw",
    "publish": "projects:publish",
    "quota": "projects:quota",
    "seal": "seal:seal",
    "drain": "drain:drain",
    "settle": "settle:settle",
    "cleanup": "cleanup:cleanup",
    "rescue": "rescue:rescue",
    "serve": "serve:serve",
    "health": "health:health",
    "federation": "federation:federation",
    "reload": "reload:reload",
    "token": "federation:token",
    "verify": "verify:verify",
    "bench": "bench:bench",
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

            raise click.ClickException(printable(str(error))) from error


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
    cli(prog_name="cubelake")
