"""Trigger: a node of `kavrel dev` is drained and removed, and the command starts again.
Expected: it serves with the other nodes.
Actual: it ends, because the removed node exits.
Control: the node is only drained.
"""

import json
import os
import signal
import subprocess
import tempfile
import time

from harness.scenario import require, run_scenario, wait_until

START_COUNT = 6


def has_bug_shown(is_control):
    binary, directory = os.environ["KAVREL_BINARY"], tempfile.mkdtemp()

    def start_dev():
        process = subprocess.Popen([binary, "dev", "--nodes", "4"], cwd=directory, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
        time.sleep(5)
        return process

    def run_command(*arguments):
        with open(os.path.join(directory, "kavrel-data", "credentials.json")) as credentials_file:
            credentials = json.load(credentials_file)
        environment = os.environ | {
            "KAVREL_ACCESS_KEY": credentials["access_key"], "KAVREL_SECRET_KEY": credentials["secret_key"], "KAVREL_ADMIN_ADDR": "127.0.0.1:13000",
        }
        return subprocess.run([binary, *arguments], env=environment).returncode == 0

    dev = start_dev()
    require(wait_until(lambda: run_command("wait-healed", "--timeout", "5s"), 60), "the cluster did not start")
    require(run_command("node", "drain", "node3") and (is_control or run_command("node", "remove", "node3", "--yes")), "the removal failed")
    for _ in range(START_COUNT):
        dev.send_signal(signal.SIGTERM)
        dev.wait()
        dev = start_dev()
        if dev.poll() is not None:
            return True
    return False


run_scenario(has_bug_shown)
