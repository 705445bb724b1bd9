"""Runs the executable KAVREL_BENCH_BINARY."""

import os
import re
import subprocess

from harness.scenario import log_message, require


def measure_rebuild(arguments):
    """Runs `kavrel-bench heal` with arguments, which are separated by spaces, and returns its figures by name."""
    command = [os.environ["KAVREL_BENCH_BINARY"], "heal", "--binary", os.environ["KAVREL_BINARY"], "--delete-wiped", *arguments.split()]
    result = subprocess.run(command, capture_output=True, text=True)
    log_message(result.stdout)
    require(result.returncode == 0, f"kavrel-bench heal {arguments}: exit status {result.returncode}, expected 0: {result.stderr[-1000:]}")
    return {name: float(value) for name, value in re.findall(r"\b([a-z][a-z0-9_]+) ([0-9.]+)(?=  |\n)", result.stdout)}
