"""Trigger: a space after the comma in KAVREL_BODY_DIR, and `key create --expires-in 6M`.
Expected: both are refused, or mean two disks and six months.
Actual: the second body directory is created under the working directory, and the key ends after six minutes.
Control: no space, and 180d.
"""

import json
import os

from harness.cluster import ENVIRONMENT, Cluster
from harness.scenario import run_scenario


def has_bug_shown(is_control):
    cluster = Cluster(1)
    os.chdir(cluster.directory)
    disks = [f"{cluster.directory}/disk{number}" for number in (1, 2)]
    for disk in disks:
        os.mkdir(disk)
    ENVIRONMENT["KAVREL_BODY_DIR"] = ("," if is_control else ", ").join(disks)
    node = cluster.initialize(1)[0]
    node.run_command("key", "create", "application", "--expires-in", "180d" if is_control else "6M")
    keys = json.loads(node.require_command("key", "list", "--json")) or []
    return not os.listdir(disks[1]) or any(key["expires_unix_milli"] - key["created_unix_milli"] < 86_400_000 for key in keys)


run_scenario(has_bug_shown)
