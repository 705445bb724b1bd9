"""The contract between a script and `run`, and helpers that need no cluster."""

import concurrent.futures
import resource
import signal
import sys
import time
import traceback

# Python itself exits with 1 after an uncaught exception, so that status cannot stand for a bug.
EXIT_BUG_ABSENT, EXIT_SETUP_FAILED, EXIT_BUG_SHOWN = 0, 2, 3


class SetupError(Exception):
    """A step of the set-up failed, so the run says nothing about the bug."""


def require(condition, message):
    if not condition:
        raise SetupError(message)


def log_message(*values):
    print(time.strftime("%H:%M:%S"), *values, flush=True)


def wait_until(predicate, timeout, interval=0.2):
    """Returns whether predicate became true within timeout seconds."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


def map_concurrently(function, items, worker_count=8):
    with concurrent.futures.ThreadPoolExecutor(worker_count) as executor:
        return list(executor.map(function, items))


def run_scenario(has_bug_shown):
    """Exits with the status for has_bug_shown(is_control). The argument --control leaves the trigger out."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(EXIT_SETUP_FAILED))
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    try:
        has_shown = has_bug_shown("--control" in sys.argv[1:])
    except Exception:
        traceback.print_exc()
        sys.exit(EXIT_SETUP_FAILED)
    sys.exit(EXIT_BUG_SHOWN if has_shown else EXIT_BUG_ABSENT)
