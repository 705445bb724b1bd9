"""Trigger: `verify` runs while a node is drained and the drain is then cancelled, so that replicas leave the node and return. No fault occurs.
Expected: exit status 0, because every voter has every body throughout.
Actual: exit status 1. It reads the node's new learner as if it were the former voter, and reports missing copies or a failed replica.
Control: each `verify` overlaps only the drain or only its cancellation.
"""

import json
import threading
import time

from harness.cluster import Cluster
from harness.scenario import log_message, require, run_scenario


def has_bug_shown(is_control):
    nodes, results = Cluster(5).initialize(24), []
    nodes[0].put_objects([f"key{index}" for index in range(1500)], 20000)

    def repeat_verify(node, is_stopping):
        while not is_stopping.is_set():
            results.append(node.run_command("verify", "--json"))

    def run_with_verify(*commands):
        require(nodes[0].wait_healed(60, "--moves"), "the moves did not end within 60 s")
        is_stopping = threading.Event()
        threads = [threading.Thread(target=repeat_verify, args=(node, is_stopping)) for node in nodes[:2]]
        for thread in threads:
            thread.start()
        for command in commands:
            nodes[0].require_command(*command)
        time.sleep(3)
        is_stopping.set()
        for thread in threads:
            thread.join()

    deadline = time.monotonic() + 60
    while time.monotonic() < deadline and not any(result.returncode for result in results):
        for node in nodes:
            drain, cancel = ("node", "drain", node.name), ("node", "drain", node.name, "--cancel")
            for commands in [[drain], [cancel]] if is_control else [[drain, cancel]]:
                run_with_verify(*commands)
    failures = [json.loads(result.stdout) for result in results if result.returncode]
    log_message(f"{len(failures)} of {len(results)} runs failed:", [(row["missing_count"], [cursor["error"] for cursor in row["failed"]]) for row in failures])
    return bool(failures)


run_scenario(has_bug_shown)
