"""What stands in for the operating system: threads, clocks, a network and disks."""
