// The maps of nodes and shards, and the selection that links them.
import { listDisks } from "./disks.js";
import { createElement, formatCount, formatHealth, getElement, updateText } from "./format.js";
import { drawGrid } from "./grid.js";

// The colors of cells, worst first.
export const cellStates = ["lost", "unavailable", "at_risk", "waiting", "healing", "moving", "healed"];

// Each is undefined, {nodeID} or {shardIndex}. The hovered cell is shown instead of the selected one.
let selected, hovered;

export function getNodeState(node, hasDefectiveDisk) {
  if (!node.answering || node.metadata_disk_hung) return "unavailable";
  if (node.full || hasDefectiveDisk) return "at_risk";
  if (node.missing_bodies > 0) return "healing";
  return node.incoming_bodies > 0 || (node.state === "draining" && node.replica_count > 0) ? "moving" : "healed";
}

const getShardState = (shard) => (shard.waiting ? "waiting" : shard.health === "healed" && shard.moving ? "moving" : shard.health);

// A wiped node's former entry has the name of its successor.
export const formatNodeName = (node) => (node.state === "gone" ? `former ${node.name}` : node.name);

export const describeNodeState = (node) =>
  [node.safe_to_remove ? "drained, safe to stop and remove" : node.state, !node.answering && "not answering", node.metadata_disk_hung && "down", node.slow && "slow", node.full && "full",
    node.in_maintenance && "maintenance", node.gateway_only && "gateway only"]
    .filter(Boolean).join(", ");

const describeNode = (node) =>
  `Node ${formatNodeName(node)} in zone ${node.zone}: ${describeNodeState(node)}; ${node.replica_count} replicas; ` +
  `${node.answering ? `${formatCount(node.missing_bodies)} missing bodies` : `no report from ${node.peer_address}`}.`;

export function describeShard(shard) {
  const replicas = shard.replicas.map((replica) => `${replica.node} (${replica.answering && replica.node === shard.leader ? "leader" : replica.role})`);
  return `Shard ${shard.group} is ${formatHealth(getShardState(shard))}${shard.reason ? `: ${shard.reason}` : ""}. ` +
    `${shard.full ? "It refuses uploads for lack of space. " : shard.diskless ? "It refuses uploads for lack of body disks. " : ""}Replicas: ${replicas.join(", ")}.`;
}

export function renderMaps(status) {
  const compare = new Intl.Collator("en", { numeric: true }).compare;
  const nodes = status.nodes.toSorted((a, b) => compare(a.zone, b.zone) || compare(a.name, b.name));
  const { nodeID, shardIndex = -1 } = hovered ?? selected ?? {};
  const nodeIndex = nodes.findIndex((node) => node.id === nodeID);
  const [shownNode, shownShard] = [nodes[nodeIndex], status.shards[shardIndex]];
  const nodesWithDefects = new Set(listDisks(status).filter((disk) => disk.severity).map((disk) => disk.node));
  const hasReplica = (shard, node) => shard.replicas.some((replica) => replica.node_id === node.id);
  const createHandlers = (getCell) => ({
    onHover(index) {
      const cell = index < 0 ? undefined : getCell(index);
      if (JSON.stringify(cell) === JSON.stringify(hovered)) return;
      hovered = cell;
      renderMaps(status);
    },
    onSelect(index) {
      [selected, hovered] = [index < 0 ? undefined : getCell(index), undefined];
      renderMaps(status);
    },
  });
  drawGrid(getElement("node-map"),
    nodes.map((node) => ({ state: getNodeState(node, nodesWithDefects.has(node)), label: formatNodeName(node), section: node.zone, isDimmed: shownShard && !hasReplica(shownShard, node) })),
    nodeIndex, createHandlers((index) => ({ nodeID: nodes[index].id })));
  drawGrid(getElement("shard-map"),
    status.shards.map((shard) => ({ state: shard.full || shard.diskless ? "unavailable" : getShardState(shard), label: shard.group, isDimmed: shownNode && !hasReplica(shard, shownNode) })),
    shardIndex, createHandlers((index) => ({ shardIndex: index })));
  updateText(getElement("node-selection"), shownNode ? describeNode(shownNode) : "Select a node to see its shards.");
  updateText(getElement("shard-selection"), shownShard ? describeShard(shownShard) : "Select a shard to see its nodes.");
}

getElement("legend").append(...cellStates.toReversed().map((state) => createElement("span", formatHealth(state), `badge ${state}`)));
