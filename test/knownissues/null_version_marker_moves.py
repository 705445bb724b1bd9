"""Trigger: a write replaces the null version between two pages of ListObjectVersions, whose marker is that version.
Expected: the second page has only the versions that follow the first page.
Actual: it repeats a version of the first page.
Control: no write between the pages.
"""

from harness.cluster import Cluster
from harness.s3 import find_elements
from harness.scenario import require, run_scenario


def has_bug_shown(is_control):
    client = Cluster(3).initialize(1)[0].client
    for status in "Enabled", "Suspended", "Enabled":
        client.set_versioning(status)
        client.require_success("PUT", "/photos/key", b"x")
    client.set_versioning("Suspended")
    first_page = find_elements(client.require_success("GET", "/photos", query={"versions": "", "max-keys": "2"}), "VersionId")
    require(first_page[-1] == "null", f"the first page is {first_page}, expected it to end with null")
    if not is_control:
        client.require_success("PUT", "/photos/key", b"y")
    query = {"versions": "", "key-marker": "key", "version-id-marker": "null"}
    return bool(set(first_page) & set(find_elements(client.require_success("GET", "/photos", query=query), "VersionId")))


run_scenario(has_bug_shown)
