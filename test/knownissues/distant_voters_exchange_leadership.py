"""Trigger: two of seven nodes share a site that is 200 ms (round trip) from the other five, under a light load of PUTs.
Expected: each shard settles on one leader.
Actual: a shard with both remote nodes as voters passes its leadership between them about four times a second, without an end.
Control: the same proxies add no delay. DELAY_MS, NODE_COUNT and REMOTE_COUNT change the layout.
"""

import asyncio
import collections
import itertools
import multiprocessing
import os
import re
import threading
import time

from harness.cluster import Cluster
from harness.scenario import log_message, run_scenario

NODE_COUNT, REMOTE_COUNT = int(os.environ.get("NODE_COUNT", 7)), int(os.environ.get("REMOTE_COUNT", 2))
REMOTE_INDEXES, PEER_PORT, PROXY_PORT = range(NODE_COUNT - REMOTE_COUNT, NODE_COUNT), 9000, 9003
round_trip = multiprocessing.Value("d", 0, lock=False)


def find_source_index(port):
    """Returns the index of the node that has connected to a proxy from port."""
    with open("/proc/net/tcp") as table:
        sockets = {f"socket:[{row[9]}]" for row in map(str.split, table) if row[1].endswith(f":{port:04X}") and row[2].endswith(f":{PROXY_PORT:04X}")}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            with open(f"/proc/{pid}/cmdline") as command_file:
                match = re.search(r"--name\0node(\d+)", command_file.read())
            if match and any(os.path.basename(os.path.realpath(entry.path)) in sockets for entry in os.scandir(f"/proc/{pid}/fd")):
                return int(match[1]) - 1
        except OSError:
            pass
    return None


async def forward_stream(reader, writer, is_delayed):
    queue = asyncio.Queue()

    async def write_queued():
        try:
            while item := await queue.get():
                await asyncio.sleep(max(item[0] - time.monotonic(), 0))
                writer.write(item[1])
                await writer.drain()
        except OSError:
            pass
        writer.close()

    task = asyncio.create_task(write_queued())
    try:
        while data := await reader.read(1 << 18):
            queue.put_nowait((time.monotonic() + is_delayed * round_trip.value / 2, data))
    except OSError:
        pass
    queue.put_nowait(None)
    await task


def run_proxy(ip_address, index):
    async def handle_connection(reader, writer):
        is_delayed = (find_source_index(writer.get_extra_info("peername")[1]) in REMOTE_INDEXES) != (index in REMOTE_INDEXES)
        try:
            node_reader, node_writer = await asyncio.open_connection(ip_address, PEER_PORT)
        except OSError:
            return writer.close()
        await asyncio.gather(forward_stream(reader, node_writer, is_delayed), forward_stream(node_reader, writer, is_delayed))

    async def serve_connections():
        await (await asyncio.start_server(handle_connection, ip_address, PROXY_PORT)).serve_forever()

    asyncio.run(serve_connections())


def has_bug_shown(is_control):
    cluster = Cluster(NODE_COUNT)
    for index, node in enumerate(cluster.nodes):
        multiprocessing.get_context("fork").Process(target=run_proxy, args=(node.ip_address, index), daemon=True).start()
        node.extra_arguments = ["--advertise-addr", node.proxy_address]
    cluster.server_arguments += ("--join", ",".join(node.proxy_address for node in cluster.nodes[:3]))
    nodes, samples = cluster.initialize(16), []

    def send_puts(node):
        for index in itertools.count():
            start_time = time.monotonic()
            status = node.client.send_request("PUT", f"/photos/{node.name}-{index}", b"x" * 2000).status
            samples.append((("remote" if nodes.index(node) in REMOTE_INDEXES else "local", status), time.monotonic() - start_time))
            time.sleep(0.1)

    def count_elections():
        return sum(node.read_metric("kavrel_node_elections_won_total") for node in nodes)

    for node in nodes:
        threading.Thread(target=send_puts, args=(node,), daemon=True).start()
    round_trip.value = 0 if is_control else int(os.environ.get("DELAY_MS", 200)) / 1000
    time.sleep(20)
    samples.clear()
    first_count, leaders = count_elections(), collections.defaultdict(list)
    for _ in range(40):
        time.sleep(1)
        for shard in nodes[0].get_status("--all-shards")["shards"]:
            voters = " ".join(sorted(replica["node"] for replica in shard["replicas"]))
            leaders[shard["group"], voters].append(shard.get("leader", "-")[-1])
    election_count = count_elections() - first_count
    for key, names in leaders.items():
        log_message(*key, "leaders:", "".join(names))
    durations = sorted(duration for _, duration in samples)
    log_message([problem["message"] for problem in nodes[0].get_status()["problems"]])
    log_message(f"{election_count:.0f} elections; statuses {dict(collections.Counter(status for status, _ in samples))};",
                f"p99 {durations[len(durations) * 99 // 100]:.2f} s, maximum {durations[-1]:.2f} s")
    return election_count > 10


run_scenario(has_bug_shown)
