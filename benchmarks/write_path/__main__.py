import click

from benchmarks.write_path import calls, cost, expiry

commands = [cost.cost, expiry.expiry, calls.calls]
click.Group(commands=commands, context_settings={"show_default": True})()
