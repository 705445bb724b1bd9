"""Trigger: clients without a key send unfinished headers of many empty fields: 2,000 connections with 30 kB each to the
S3 address of one node, and 50 with 1 MB each to the admin address of another.
Expected: the nodes stay near --memory.
Actual: they reach three to four times that.
Control: the same number of bytes in one field.
"""

import contextlib
import itertools
import string
import time

from harness.cluster import MEMORY_MIB, Cluster
from harness.s3 import open_connection
from harness.scenario import run_scenario


def build_fields(byte_count):
    names = ("".join(letters) for length in (2, 3, 4) for letters in itertools.product(string.ascii_lowercase + string.digits, repeat=length))
    fields = "".join(name + ":\r\n" for name in itertools.islice(names, byte_count // 5)).encode()[:byte_count]
    return fields[:fields.rfind(b"\n") + 1]


def has_bug_shown(is_control):
    nodes, connections = Cluster(3).initialize(4), []
    for address, connection_count, byte_count in (nodes[0].s3_address, 2000, 30_000), (nodes[1].admin_address, 50, 1_000_000):
        data = b"GET / HTTP/1.1\r\nHost: localhost\r\n" + (b"a: " + b"a" * byte_count + b"\r\n" if is_control else build_fields(byte_count))
        for _ in range(connection_count):
            connections.append(open_connection(address))
            with contextlib.suppress(OSError):
                connections[-1].sendall(data)
    time.sleep(6)
    return any(node.read_memory_mib("VmHWM") > 1.5 * MEMORY_MIB for node in nodes)


run_scenario(has_bug_shown)
