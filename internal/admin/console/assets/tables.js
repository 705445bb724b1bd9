// The tables of nodes, buckets and access keys.
import { fillTable, formatBytes, formatCount, getElement } from "./format.js";
import { cellStates, describeNodeState, getNodeState } from "./maps.js";

const sumDisks = (disks, property) => (disks ?? []).reduce((total, disk) => total + disk[property], 0);
const selectDiskPerFileSystem = (disks) =>
  [...new Map(disks?.filter((disk) => disk.in_service).map((disk) => [disk.file_system_id ?? disk.directory, disk])).values()];

const formatDate = (unixMilli) => (unixMilli ? new Date(unixMilli).toLocaleString() : "never");

const describeAccess = (key) =>
  [key.read_only ? "read-only" : key.no_delete ? "no-delete" : "read-write", key.publish && "publish", key.configure && "configure"].filter(Boolean).join(", ");

// fillFilteredTable shows the items whose getText contains the value of the table's filter.
function fillFilteredTable(id, items, getText, columns) {
  const filter = getElement(`${id}-filter`).value.trim().toLowerCase();
  fillTable(getElement(id), columns, items.filter((item) => getText(item).toLowerCase().includes(filter)));
}

export function renderTables({ status, buckets, keys }) {
  const getRank = (node) => cellStates.indexOf(getNodeState(node));
  const requireAnswer = (getText) => (node) => (node.answering ? getText(node) : "–");
  fillFilteredTable("nodes", status.nodes.toSorted((a, b) => getRank(a) - getRank(b)), (node) => `${node.name} ${node.zone}`, {
    Name: (node) => node.name,
    Zone: (node) => node.zone,
    State: describeNodeState,
    Replicas: (node) => node.replica_count,
    Leaders: requireAnswer((node) => node.leader_count),
    "Missing bodies": requireAnswer((node) => formatCount(node.missing_bodies)),
    "Incoming bodies": requireAnswer((node) => formatCount(node.incoming_bodies)),
    Stored: requireAnswer((node) => formatBytes(sumDisks(node.disks, "live_bytes"))),
    Free: requireAnswer((node) => formatBytes(sumDisks(selectDiskPerFileSystem(node.disks), "free_bytes"))),
    Version: requireAnswer((node) => node.version ?? ""),
  });
  const markPartial = (text) => (status.usage.partial ? `${text} (partial)` : text);
  fillFilteredTable("buckets", buckets.toSorted((a, b) => b.usage.bytes - a.usage.bytes), (bucket) => bucket.name, {
    Name: (bucket) => bucket.name,
    Objects: (bucket) => markPartial(formatCount(bucket.usage.object_count)),
    Size: (bucket) => markPartial(formatBytes(bucket.usage.bytes)),
    "Prefix depth": (bucket) => bucket.prefix_depth,
    "Public access": (bucket) => bucket.public_access?.join(", ") ?? "none",
    Created: (bucket) => formatDate(bucket.created_unix_milli),
  });
  fillFilteredTable("keys", keys, (key) => `${key.access_key} ${key.name}`, {
    "Access key": (key) => key.access_key,
    Name: (key) => key.name,
    Access: describeAccess,
    Buckets: (key) => key.buckets?.join(", ") ?? "all",
    Prefixes: (key) => key.prefixes?.join(", ") ?? "all",
    Expires: (key) => formatDate(key.expires_unix_milli),
  });
}
