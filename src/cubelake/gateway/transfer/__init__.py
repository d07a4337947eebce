"""`copy`: the target site draws a run from the sites that hold it, and saves it as an upload."""
