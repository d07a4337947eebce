"""Commands that try a lake out: a local federation, the demo, the benchmark and `verify`."""
