"""An outside check of the five promises: a workload, faults and a judge that share only a record.

docs/promises.md says what is checked, and how to run it.
"""
