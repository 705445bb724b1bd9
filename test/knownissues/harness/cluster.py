"""Starts the executable KAVREL_BINARY as nodes. `run` ends the processes and removes their data."""

import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import urllib.request

from harness.s3 import ACCESS_KEY, SECRET_KEY, Client, generate_body
from harness.scenario import map_concurrently, require, wait_until

ENVIRONMENT = dict(os.environ, KAVREL_CLUSTER_SECRET="s" * 40, KAVREL_ACCESS_KEY=ACCESS_KEY, KAVREL_SECRET_KEY=SECRET_KEY,
                   KAVREL_AUTO_SPLIT="off", GOMAXPROCS="4")
MEMORY_MIB = 256


class Node:
    def __init__(self, cluster, index, zone):
        self.cluster, self.zone, self.name, self.ip_address = cluster, zone, f"node{index + 1}", f"127.0.0.{index + 11}"
        self.peer_address, self.s3_address, self.admin_address = (f"{self.ip_address}:{port}" for port in range(9000, 9003))
        self.data_directory = os.path.join(cluster.directory, self.name)
        self.runtime_directory, self.log_path = self.data_directory + ".runtime", self.data_directory + ".log"
        self.extra_arguments, self.extra_environment, self.process = [], {}, None
        self.binary, self.client = os.environ["KAVREL_BINARY"], Client(self.s3_address)

    def start(self):
        os.makedirs(self.runtime_directory, exist_ok=True)
        command = [
            self.binary, "server", "--name", self.name, "--zone", self.zone, "--data-dir", self.data_directory,
            "--runtime-dir", self.runtime_directory, "--peer-addr", self.peer_address, "--s3-addr", self.s3_address,
            "--admin-addr", self.admin_address, "--join", ",".join(node.peer_address for node in self.cluster.nodes[:3]),
            *self.cluster.server_arguments, *self.extra_arguments,
        ]
        with open(self.log_path, "ab") as log_file:
            self.process = subprocess.Popen(command, env=ENVIRONMENT | self.extra_environment, stdout=log_file, stderr=log_file)
        self.client = Client(self.s3_address)

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def stop(self, signal_number=signal.SIGKILL):
        if self.is_running():
            self.process.send_signal(signal_number)
            self.process.wait()

    def wipe(self):
        """Kills the node and deletes its data."""
        self.stop()
        shutil.rmtree(self.data_directory)
        shutil.rmtree(self.runtime_directory)

    def read_log(self):
        with open(self.log_path, errors="replace") as log_file:
            return log_file.read()

    def read_metric(self, name):
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{self.admin_address}/metrics", timeout=60) as response:
            return float(re.search(rf"^{re.escape(name)} (\S+)", response.read().decode(), re.MULTILINE)[1])

    def start_command(self, *arguments):
        environment = ENVIRONMENT | {"KAVREL_ADMIN_ADDR": self.admin_address, "KAVREL_ENDPOINT": f"http://{self.s3_address}"}
        return subprocess.Popen([self.binary, *map(str, arguments)], env=environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def run_command(self, *arguments):
        process = self.start_command(*arguments)
        output, error_output = process.communicate()
        return subprocess.CompletedProcess(arguments, process.returncode, output, error_output)

    def require_command(self, *arguments):
        result = self.run_command(*arguments)
        require(result.returncode == 0, f"kavrel {arguments}: exit status {result.returncode}, expected 0: {result.stdout[-1000:]} {result.stderr[-1000:]}")
        return result.stdout

    def get_status(self, *arguments):
        return json.loads(self.require_command("status", "--json", *arguments))

    def create_key(self, *flags):
        key = json.loads(self.require_command("key", "create", "--json", *flags))
        return key["access_key"], key["secret_key"]

    def wait_healed(self, timeout, *flags):
        """Returns whether the cluster healed within timeout seconds."""
        return self.run_command("wait-healed", "--timeout", f"{timeout}s", *flags).returncode == 0

    def put_objects(self, keys, size):
        map_concurrently(lambda key: self.client.require_success("PUT", f"/photos/{key}", generate_body(key, size)), keys)


class Cluster:
    """Nodes that are not started yet. Each has its own zone, unless zone_count is set."""

    def __init__(self, node_count, zone_count=None, server_arguments=("--memory", f"{MEMORY_MIB}MiB")):
        self.directory, self.server_arguments, self.nodes = os.path.realpath(tempfile.mkdtemp()), server_arguments, []
        for index in range(node_count):
            self.add_node(f"zone{index % (zone_count or node_count) + 1}")

    def add_node(self, zone):
        self.nodes.append(Node(self, len(self.nodes), zone))
        return self.nodes[-1]

    def start_gateway(self):
        """Adds a node without replicas, and returns it once it serves."""
        gateway = self.add_node("zone1")
        gateway.extra_arguments = ["--gateway-only"]
        gateway.start()
        require(gateway.client.send_until_answered("HEAD", "/photos", timeout=60).status == 200, "the gateway did not serve within 60 s")
        return gateway

    def find_node(self, name):
        return next(node for node in self.nodes if node.name == name)

    def start_nodes(self):
        for node in self.nodes:
            node.start()
        require(wait_until(lambda: all("node started" in node.read_log() for node in self.nodes), 120), "the nodes did not start within 120 s")

    def initialize(self, shard_count, *flags):
        """Starts the nodes, forms the cluster, creates the bucket photos and returns the nodes."""
        self.start_nodes()
        self.nodes[0].require_command("cluster", "init", "--nodes", len(self.nodes), "--shards", shard_count, "--timeout", "120s", *flags)
        self.nodes[0].require_command("bucket", "create", "photos")
        return list(self.nodes)
