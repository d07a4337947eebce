"""Has moved to model/run_names.py."""

from cubelake.model.run_names import simulation_name

__all__ = ["simulation_name"]
