"""The runs as a STAC API and as an intake catalogue, whose assets are Zarr addresses and EDR."""
