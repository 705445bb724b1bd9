// The tables of nodes, disks, buckets and access keys.
import { describeDiskErrors, describeDiskState, formatPercent, getUsedFraction, listDisks } from "./disks.js";
import { renderFeeds } from "./feeds.js";
import { createButton, createElement, fillTable, formatBytes, formatCount, formatDate, getElement } from "./format.js";
import { cellStates, describeNodeState, formatNodeName, getNodeState } from "./maps.js";

const sumDisks = (disks, property) => (disks ?? []).reduce((total, disk) => total + disk[property], 0);
const selectDiskPerFileSystem = (disks) =>
  [...new Map(disks?.filter((disk) => disk.in_service).map((disk) => [disk.file_system_id ?? disk.directory, disk])).values()];

const describeAccess = (key) =>
  [key.read_only ? "read-only" : key.no_delete ? "no-delete" : "read-write", key.replicate && "replicate", key.publish && "publish", key.configure && "configure",
    key.ambiguous_sigv2 && "ambiguous-sigv2", key.policy && "policy", key.oidc_issuer && "oidc"].filter(Boolean).join(", ");

function createFullnessBar(fraction) {
  const bar = createElement("span", formatPercent(fraction));
  bar.prepend(Object.assign(createElement("progress"), { value: Math.round(100 * fraction) / 100, ariaHidden: true }));
  return bar;
}

function createQuotaCell({ usage, quota_bytes: bucketBytes, prefix_quota_bytes: prefixBytes }) {
  const prefixLimit = prefixBytes && `${formatBytes(prefixBytes)} per prefix`;
  if (!bucketBytes) return prefixLimit || "none";
  const bar = createFullnessBar(usage.bytes / bucketBytes);
  bar.append([` of ${formatBytes(bucketBytes)}`, prefixLimit].filter(Boolean).join(", "));
  return bar;
}

function createNodeActions(node) {
  const actions = createElement("span");
  // A wiped node's former entry has the name of its successor, which an action would select.
  if (node.state === "gone") return actions;
  actions.append(
    node.in_maintenance ? createButton("End maintenance", "end-maintenance", node.name, "link") : createButton("Maintenance", "start-maintenance", node.name, "link"),
    node.state === "draining" ? createButton("Cancel drain", "cancel-drain", node.name, "link") : createButton("Drain", "drain", node.name, "link"));
  return actions;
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
    Name: formatNodeName,
    Zone: (node) => node.zone,
    State: describeNodeState,
    Replicas: (node) => node.replica_count,
    Leaders: requireAnswer((node) => node.leader_count),
    "Missing bodies": requireAnswer((node) => formatCount(node.missing_bodies)),
    "Incoming bodies": requireAnswer((node) => formatCount(node.incoming_bodies)),
    Stored: requireAnswer((node) => formatBytes(sumDisks(node.disks, "live_bytes"))),
    Free: requireAnswer((node) => formatBytes(sumDisks(selectDiskPerFileSystem(node.disks), "free_bytes"))),
    "Fullest disk": requireAnswer((node) => {
      const fractions = (node.disks ?? []).filter((disk) => disk.capacity_bytes > 0).map(getUsedFraction);
      return fractions.length > 0 ? formatPercent(Math.max(...fractions)) : "–";
    }),
    Version: requireAnswer((node) => node.version ?? ""),
    Actions: createNodeActions,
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
    Name: (bucket) => createButton(bucket.name, "browse", bucket.name, "link"),
    Objects: (bucket) => markPartial(formatCount(bucket.usage.object_count)),
    Size: (bucket) => markPartial(formatBytes(bucket.usage.bytes)),
    Quota: createQuotaCell,
    "Prefix depth": (bucket) => bucket.prefix_depth,
    "Public access": (bucket) => bucket.public_access?.join(", ") ?? "none",
    Created: (bucket) => formatDate(bucket.created_unix_milli),
    Actions: (bucket) => createButton("Delete", "delete-bucket", bucket.name, "link"),
  });
  renderFeeds(status);
  fillFilteredTable("keys", keys, (key) => `${key.access_key} ${key.name}`, {
    "Access key": (key) => key.access_key,
    Name: (key) => key.name,
    Access: describeAccess,
    Buckets: (key) => key.buckets?.join(", ") ?? "all",
    Prefixes: (key) => key.prefixes?.join(", ") ?? "all",
    Expires: (key) => formatDate(key.expires_unix_milli),
    Actions: (key) => createButton("Revoke", "revoke-key", key.access_key, "link"),
  });
}
