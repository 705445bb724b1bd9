"""Trigger: a node is paused for 20 s under 2,000 PUT/s, and resumes.
Expected: latency stays within twice its baseline at p50 and p99.
Actual: p99 is about three times the baseline during its catch-up.
Control: no fault.
Runs alone, because it measures latency.
"""

from harness.bench import measure_rebuild
from harness.scenario import run_scenario


def has_bug_shown(is_control):
    figures = measure_rebuild("--scenario overflow --put-rate 2000 --outage 20s" + " --control 10s" * is_control)
    return max(figures["put_p50_ratio"], figures["put_p99_ratio"]) > 2


run_scenario(has_bug_shown)
