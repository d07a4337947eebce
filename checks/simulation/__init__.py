"""A whole federation and its clients in one process, on virtual time. A seed repeats a run.

`machine` stands in for the operating system. The servers, the client, the workload, the faults
and the judge on top of it are the real ones.
"""
