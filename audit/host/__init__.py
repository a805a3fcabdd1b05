"""Runs one host, injects faults into it, and records its workers and its disk."""
