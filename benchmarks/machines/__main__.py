import click

from benchmarks.machines import meter, plain_tcp, serving, watch

commands = [serving.serve, plain_tcp.tcp, meter.meter, meter.usage, watch.watch]
click.Group(commands=commands, context_settings={"show_default": True})()
