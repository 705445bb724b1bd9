"""Trigger: a node is wiped under load, with a repair rate of 15 MiB/s.
Expected: the remaining time that `status` estimates is within 25% of the actual one throughout.
Actual: it is often far off.
Control: none.
"""

from harness.bench import measure_rebuild
from harness.scenario import run_scenario


def has_bug_shown(_):
    figures = measure_rebuild("--scenario wiped-node --objects 6000 --size 64KiB --put-rate 300 --no-refill --repair-rates 15MiB")
    return figures["estimate_max_error_percent"] > 25


run_scenario(has_bug_shown)
