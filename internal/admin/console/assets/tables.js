// The tables of nodes, disks, buckets and access keys.
import { describeDiskErrors, describeDiskState, formatPercent, listDisks } from "./disks.js";
import { createElement, fillTable, formatBytes, formatCount, getElement } from "./format.js";
import { cellStates, describeNodeState, getNodeState } from "./maps.js";

const sumDisks = (disks, property) => (disks ?? []).reduce((total, disk) => total + disk[property], 0);
const selectDiskPerFileSystem = (disks) =>
  [...new Map(disks?.filter((disk) => disk.in_service).map((disk) => [disk.file_system_id ?? disk.directory, disk])).values()];

const formatDate = (unixMilli) => (unixMilli ? new Date(unixMilli).toLocaleString() : "never");

const describeAccess = (key) =>
  [key.read_only ? "read-only" : key.no_delete ? "no-delete" : "read-write", key.publish && "publish", key.configure && "configure"].filter(Boolean).join(", ");

function createFullnessBar(fraction) {
  const bar = createElement("span", formatPercent(fraction));
  bar.prepend(Object.assign(createElement("progress"), { value: Math.round(100 * fraction) / 100, ariaHidden: true }));
  return bar;
}

// fillFilteredTable shows the items whose getText contains the value of the table's filter.
function fillFilteredTable(id, items, getText, columns) {
  const filter = getElement(`${id}-filter`).value.trim().toLowerCase();
  fillTable(getElement(id), columns, items.filter((item) => getText(item).toLowerCase().includes(filter)));
}

export function renderTables({ status, buckets, keys }) {
  const disks = listDisks(status);
  const worstDisks = new Map(disks.toReversed().map((disk) => [disk.node, disk]));
  const getRank = (node) => cellStates.indexOf(getNodeState(node, worstDisks.get(node)?.severity));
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
    "Fullest disk": requireAnswer((node) => {
      const fractions = (node.disks ?? []).filter((disk) => disk.capacity_bytes > 0).map((disk) => disk.used_bytes / disk.capacity_bytes);
      return fractions.length > 0 ? formatPercent(Math.max(...fractions)) : "–";
    }),
    Version: requireAnswer((node) => node.version ?? ""),
  });
  fillFilteredTable("disks", disks, (disk) => `${disk.node.name} ${disk.directory}`, {
    Disk: (disk) => `${disk.node.name} ${disk.directory}`,
    Used: (disk) => (disk.capacity_bytes > 0 ? createFullnessBar(disk.usedFraction) : "–"),
    State: describeDiskState,
    Errors: (disk) => describeDiskErrors(disk) || "none",
    Stored: (disk) => formatBytes(disk.live_bytes),
    Free: (disk) => formatBytes(disk.free_bytes),
    Capacity: (disk) => formatBytes(disk.capacity_bytes),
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
