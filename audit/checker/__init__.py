"""Compares the records of a run with the promises."""
