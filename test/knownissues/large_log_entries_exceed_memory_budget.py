"""Trigger: one client sends 672 DeleteObjects of 1,000 keys of 1,000 bytes, one after another, to 48 shards.
Expected: every node stays within --memory.
Actual: applied log entries are cached by count, so every node keeps over twice that when idle.
Control: the same keys in requests of 100.
"""

import time

from harness.cluster import MEMORY_MIB, Cluster
from harness.scenario import log_message, run_scenario


def has_bug_shown(is_control):
    batch_size = 100 if is_control else 1000
    nodes = Cluster(3).initialize(48)
    nodes[0].require_command("bucket", "create", "users", "--prefix-depth", 1)
    for first_index in range(0, 14_000, batch_size):
        for user in range(48):
            keys = (f"user{user}/{index:06d}".ljust(1000, "k") for index in range(first_index, first_index + batch_size))
            document = "<Delete><Quiet>true</Quiet>" + "".join(f"<Object><Key>{key}</Key></Object>" for key in keys) + "</Delete>"
            nodes[0].client.require_success("POST", "/users", document.encode(), {"delete": ""})
    time.sleep(15)
    resident_mibs = [node.read_memory_mib("VmRSS") for node in nodes]
    log_message(f"idle nodes keep {resident_mibs} MiB")
    return min(resident_mibs) > 1.25 * MEMORY_MIB


run_scenario(has_bug_shown)
