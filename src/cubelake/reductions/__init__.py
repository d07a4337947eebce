"""Means, sums and extremes over areas and periods, with the same bits on any cluster layout.

Sums are exact until one final rounding (`exact`), so the order of adding cannot matter.
"""
