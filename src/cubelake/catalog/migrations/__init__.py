"""The rules of formats 1 to 6, and the migrations between formats.

Stored logs hold entries that were applied by these rules, so their outcomes must never change.
"""
