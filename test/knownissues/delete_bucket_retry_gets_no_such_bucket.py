"""Trigger: attempt 2 of a DeleteBucket arrives while attempt 1 is finishing.
Expected: 204 for both.
Actual: attempt 2 gets 404 for the bucket that its own call has deleted.
Control: attempt 2 starts after attempt 1 has returned.
"""

import time

from harness.cluster import Cluster
from harness.s3 import make_attempt_headers
from harness.scenario import map_concurrently, run_scenario


def has_bug_shown(is_control):
    nodes = Cluster(3).initialize(4)
    for index in range(300):
        nodes[0].client.require_success("PUT", "/photos")

        def send_attempt(number, index=index):
            time.sleep((number - 1) * (index % 100) * 0.0003)
            return nodes[number].client.send_request("DELETE", "/photos", headers=make_attempt_headers(f"call{index}", number)).status

        if map_concurrently(send_attempt, [1, 2], 1 if is_control else 2) == [204, 404]:
            return True
    return False


run_scenario(has_bug_shown)
