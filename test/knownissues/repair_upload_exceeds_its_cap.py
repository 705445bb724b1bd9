"""Trigger: a node with bodies of 4 MB is wiped, with a repair rate of 25 MiB/s.
Expected: no node uploads more than that in any second.
Actual: one run of seven reached 26.0 MiB.
Control: none.
"""

from harness.bench import measure_rebuild
from harness.scenario import run_scenario


def has_bug_shown(_):
    figures = measure_rebuild("--scenario wiped-node --objects 400 --size 4MB --put-rate 2 --get-rate 2 --no-refill --repair-rates 25MiB")
    return figures["cap_25_mib_max_use"] > 1


run_scenario(has_bug_shown)
