// Login, polling and rendering of the overview.
import { createElement, fillTable, formatBytes, formatCount, formatHealth, formatSeconds, getElement } from "./format.js";
import { drawGrid } from "./grid.js";
import { drawPlot, plotWindowMillis } from "./plot.js";
import { computeSample } from "./traffic.js";

// Worst first.
const healthValues = ["lost", "unavailable", "at_risk", "healing", "healed"];

let overview, pollTimer, selectedNodeID, selectedGroup;
let samples = [];

function getNodeHealth(node) {
  if (!node.answering) return "unavailable";
  if (node.disks?.some((disk) => !disk.in_service)) return "at_risk";
  return node.missing_bodies > 0 ? "healing" : "healed";
}

const describeNodeState = (node) =>
  [node.state, !node.answering && "not answering", node.in_maintenance && "maintenance", node.gateway_only && "gateway only"].filter(Boolean).join(", ");

const sumDisks = (node, property) => (node.disks ?? []).reduce((total, disk) => total + disk[property], 0);

const formatDate = (unixMilli) => (unixMilli ? new Date(unixMilli).toLocaleString() : "never");

function renderSummary(status) {
  const badge = getElement("health");
  badge.textContent = formatHealth(status.health);
  badge.className = `badge ${status.health}`;
  getElement("origin").textContent = status.cluster_id ? `cluster ${status.cluster_id}, seen from ${status.asked_node}` : status.asked_node;
  const estimate = status.repair.estimated_seconds;
  const figures = {
    "Nodes answering": `${formatCount(status.answering_node_count)} / ${formatCount(status.node_count)}`,
    "Shards healed": `${formatCount(status.shard_counts.healed ?? 0)} / ${formatCount(status.shard_count)}`,
    Objects: formatCount(status.object_count),
    Data: formatBytes(status.logical_bytes),
    "Missing bodies": formatCount(status.repair.missing_bodies),
    "Repair time left": status.healed ? "none" : estimate === null ? "unknown" : formatSeconds(estimate),
    "Lost chunks": formatCount(status.repair.lost_chunks),
  };
  getElement("figures").replaceChildren(...Object.entries(figures).map(([label, value]) => {
    const figure = createElement("div");
    figure.append(createElement("dt", label), createElement("dd", value));
    return figure;
  }));
  getElement("problems").replaceChildren(...status.problems.map((problem) => {
    const item = createElement("li", problem.message, problem.severity);
    if (problem.action) item.append(createElement("div", problem.action, "muted"));
    return item;
  }));
}

function renderPlots() {
  drawPlot(getElement("requests-plot"), samples, { all: "requests", "5xx": "errors" }, (rate) => `${formatCount(rate)}/s`);
  drawPlot(getElement("throughput-plot"), samples, { in: "received", out: "sent", repair: "repairBytes" }, (rate) => `${formatBytes(rate)}/s`);
  drawPlot(getElement("latency-plot"), samples, { p50: "p50", p99: "p99" }, formatSeconds);
  drawPlot(getElement("backlog-plot"), samples, { "missing bodies": "missing" }, formatCount);
}

function describeSelection(node, group) {
  if (node) {
    return `Node ${node.name} in zone ${node.zone}: ${describeNodeState(node)}; ${node.replica_count} replicas, ` +
      `${formatCount(node.missing_bodies)} missing bodies. ${node.error ?? ""}`;
  }
  if (!group) return "Point at a node to see its shards, or at a shard to see its nodes.";
  const replicas = group.replicas.map((replica) => `${replica.node} (${replica.node === group.leader ? "leader" : replica.role})`);
  return `Shard ${group.group} is ${formatHealth(group.health)}${group.reason ? `: ${group.reason}` : ""}. Replicas: ${replicas.join(", ")}`;
}

function renderMaps(status) {
  const compare = new Intl.Collator("en", { numeric: true }).compare;
  const nodes = status.nodes.toSorted((a, b) => compare(a.zone, b.zone) || compare(a.name, b.name));
  const group = status.shards[selectedGroup];
  const hasReplica = (shard, nodeID) => shard.replicas.some((replica) => replica.node_id === nodeID);
  const select = (nodeID, groupIndex) => {
    if (nodeID === selectedNodeID && groupIndex === selectedGroup) return;
    [selectedNodeID, selectedGroup] = [nodeID, groupIndex];
    renderMaps(status);
  };
  drawGrid(getElement("node-map"),
    nodes.map((node) => ({ health: getNodeHealth(node), label: node.name, section: node.zone, isDimmed: group && !hasReplica(group, node.id) })),
    (index) => select(nodes[index]?.id, -1));
  drawGrid(getElement("shard-map"),
    status.shards.map((shard) => ({ health: shard.health, label: shard.group, isDimmed: selectedNodeID && !hasReplica(shard, selectedNodeID) })),
    (index) => select(undefined, index));
  getElement("selection").textContent = describeSelection(nodes.find((node) => node.id === selectedNodeID), group);
}

function renderTables({ status, buckets, keys }) {
  const filter = getElement("node-filter").value.toLowerCase();
  const getRank = (node) => healthValues.indexOf(getNodeHealth(node));
  const nodes = status.nodes.filter((node) => `${node.name} ${node.zone}`.toLowerCase().includes(filter)).sort((a, b) => getRank(a) - getRank(b));
  const requireAnswer = (getText) => (node) => (node.answering ? getText(node) : "–");
  fillTable(getElement("nodes"), {
    Name: (node) => node.name,
    Zone: (node) => node.zone,
    State: describeNodeState,
    Replicas: requireAnswer((node) => node.replica_count),
    Leaders: requireAnswer((node) => node.leader_count),
    "Missing bodies": requireAnswer((node) => formatCount(node.missing_bodies)),
    Stored: requireAnswer((node) => formatBytes(sumDisks(node, "live_bytes"))),
    Free: requireAnswer((node) => formatBytes(sumDisks(node, "free_bytes"))),
    Version: requireAnswer((node) => node.version ?? ""),
  }, nodes);
  fillTable(getElement("buckets"), {
    Name: (bucket) => bucket.name,
    "Prefix depth": (bucket) => bucket.prefix_depth,
    Created: (bucket) => formatDate(bucket.created_unix_milli),
  }, buckets);
  fillTable(getElement("keys"), {
    "Access key": (key) => key.access_key,
    Name: (key) => key.name,
    Access: (key) => (key.read_only ? "read-only" : "read-write"),
    Buckets: (key) => key.buckets?.join(", ") ?? "all",
    Prefixes: (key) => key.prefixes?.join(", ") ?? "all",
    Expires: (key) => formatDate(key.expires_unix_milli),
  }, keys);
}

function renderOverview() {
  if (!overview) return;
  renderSummary(overview.status);
  renderPlots();
  renderMaps(overview.status);
  renderTables(overview);
}

function showError(message) {
  getElement("error").textContent = message;
  getElement("error").hidden = !message;
  getElement("overview").classList.toggle("stale", Boolean(message));
}

function setLoggedIn(isLoggedIn) {
  getElement("login").hidden = isLoggedIn;
  for (const id of ["overview", "logout", "health", "origin"]) getElement(id).hidden = !isLoggedIn;
}

async function pollOverview() {
  let delayMillis = 2000;
  try {
    // A hidden tab does not ask, because each answer costs a request to every node.
    if (!document.hidden) {
      const response = await fetch("console/overview", { signal: AbortSignal.timeout(15000) });
      if (response.status === 401) return setLoggedIn(false);
      if (!response.ok) throw new Error(await response.text());
      const current = await response.json();
      if (current.unix_milli !== overview?.unix_milli) {
        samples = [...samples.filter((sample) => sample.time > current.unix_milli - plotWindowMillis), computeSample(overview, current)];
      }
      overview = current;
      delayMillis = Math.max(delayMillis, 10 * current.status.node_count);
      setLoggedIn(true);
      showError("");
      renderOverview();
    }
  } catch (error) {
    getElement("health").hidden = true;
    showError(`This node does not answer, so the page is out of date: ${error.message}`);
  }
  clearTimeout(pollTimer);
  pollTimer = setTimeout(pollOverview, delayMillis);
}

async function changeSession(method, body) {
  try {
    const response = await fetch("console/session", { method, body });
    if (!response.ok) throw new Error(await response.text());
    getElement("login").reset();
    showError("");
    await pollOverview();
  } catch (error) {
    showError(error.message);
  }
}

// The fragment of a login link is its token, which must not stay in the address bar.
async function logInFromLink() {
  const token = location.hash.slice(1);
  if (!token) return;
  history.replaceState(null, "", location.pathname);
  await changeSession("POST", new URLSearchParams({ token }));
}

window.onhashchange = logInFromLink;
getElement("login").onsubmit = (event) => {
  event.preventDefault();
  changeSession("POST", new URLSearchParams(new FormData(event.target)));
};
getElement("logout").onclick = () => changeSession("DELETE");
getElement("node-filter").oninput = window.onresize = renderOverview;
// Elsewhere the secret key would cross the network as plain text.
if (isSecureContext) getElement("root-key").hidden = false;
else getElement("root-key").remove();
getElement("legend").append(...healthValues.toReversed().map((health) => createElement("span", formatHealth(health), `badge ${health}`)));
logInFromLink().then(pollOverview);
