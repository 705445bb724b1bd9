"""Trigger: one of six nodes, which keep bodies and logs on one disk, is wiped under 500 PUT/s.
Expected: latency stays within twice its baseline at p50 and p99.
Actual: it often exceeds that.
Control: no fault.
Runs alone, because it measures latency.
"""

from harness.bench import measure_rebuild
from harness.scenario import run_scenario


def has_bug_shown(is_control):
    figures = measure_rebuild("--scenario wiped-node --objects 15000 --size 32KiB-64KiB --put-rate 500 --no-refill" + " --control 10s" * is_control)
    return max(figures["put_p50_ratio"], figures["put_p99_ratio"]) > 2


run_scenario(has_bug_shown)
