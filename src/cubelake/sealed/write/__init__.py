"""From GRIB messages to a sealed body, with proof that it gives them back."""
