"""Runs a scenario against clusters of real processes. The script `run` gives each one its own network, mounts and processes."""
