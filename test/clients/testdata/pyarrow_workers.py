"""Runs each line of standard input, "write PATH TEXT", "delete PATH" or "churn PATH", in a newly forked worker, and prints its outcome."""

import multiprocessing
import os
import sys
import warnings

from pyarrow import fs


def write_and_delete_file(path: str) -> None:
    """Each deletion also writes the marker of the file's directory."""
    file_system = open_file_system()
    run_command(file_system, "write", path, "A")
    run_command(file_system, "delete", path)


def run_command(file_system: fs.S3FileSystem, verb: str, path: str, text: str = "") -> None:
    if verb == "churn":
        with multiprocessing.get_context("fork").Pool(4) as pool:
            pool.map(write_and_delete_file, [f"{path}/{index}" for index in range(40)], chunksize=1)
    elif verb == "delete":
        file_system.delete_file(path)
    else:
        with file_system.open_output_stream(path) as stream:
            stream.write(text.encode())


def open_file_system() -> fs.S3FileSystem:
    endpoint, access_key, secret_key = sys.argv[1:4]
    return fs.S3FileSystem(
        endpoint_override=endpoint, access_key=access_key, secret_key=secret_key, region="us-east-1", background_writes=False, allow_delayed_open=True
    )


warnings.filterwarnings("ignore", message=".*fork", category=DeprecationWarning)
# The first request seeds the generator of invocation IDs, which every worker then inherits.
open_file_system().get_file_info(sys.argv[4])
for line in sys.stdin:
    if os.fork() == 0:
        try:
            run_command(open_file_system(), *line.split())
            print("ok", flush=True)
        except OSError as error:
            print(repr(error), flush=True)
        os._exit(0)
    os.wait()
