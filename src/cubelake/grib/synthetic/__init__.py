"""Made-up fields for demos, benchmarks and tests."""

from cubelake.grib.synthetic.fields import MODELS, PARAMS, climate_field
