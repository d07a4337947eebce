"""The series copy: each column again in time order, derived by its node and never trusted."""
