"""Trigger: 512 writers and 512 readers of 4 KiB saturate six nodes for a minute. No node fails.
Expected: no election.
Actual: a node stalls for over a second now and then, and loses its leaderships.
Control: 4 writers and 4 readers.
"""

import os
import subprocess
import time

from harness.cluster import ENVIRONMENT, Cluster
from harness.scenario import log_message, run_scenario


def has_bug_shown(is_control):
    nodes = Cluster(6, server_arguments=()).initialize(48)
    nodes[0].require_command("wait-healed", "--moves")
    time.sleep(10)

    def count_elections():
        return sum(node.read_metric("kavrel_node_elections_won_total") for node in nodes)

    initial_count, worker_count = count_elections(), "4" if is_control else "512"
    subprocess.run([
        os.environ["KAVREL_BENCH_BINARY"], "load", "--endpoints", ",".join(f"http://{node.s3_address}" for node in nodes),
        "--put-workers", worker_count, "--get-workers", worker_count, "--size", "4KiB", "--preload", "2000", "--overwrite-fraction", "0.8",
        "--duration", "60s",
    ], env=ENVIRONMENT, check=True)
    election_count = count_elections() - initial_count
    log_message(f"{election_count} elections")
    return election_count > 0


run_scenario(has_bug_shown)
