"""What every site records of a simulation, and the rule that merges it. No I/O."""
