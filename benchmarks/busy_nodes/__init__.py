"""A site of machines with many disks, up to and past its capacity."""
