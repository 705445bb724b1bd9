// Login and polling of the overview.
import "./actions.js";
import { clearBrowser } from "./browse.js";
import { closeDialog } from "./dialog.js";
import { createProse, describeFailure, formatBytes, formatCount, formatSeconds, getElement, onAction, updateChildren } from "./format.js";
import { refreshHistory, renderHistory, selectSamples } from "./history.js";
import { clearLookup, clearOutdatedLookup } from "./lookup.js";
import { renderMaps } from "./maps.js";
import { drawPlot, plotWindowMillis } from "./plot.js";
import { renderPrivilege, savePrivilege } from "./privilege.js";
import { renderSummary } from "./summary.js";
import { renderTables } from "./tables.js";
import { computeSample } from "./traffic.js";

// An answer takes up to about half of this while other nodes are silent.
const staleAfterMillis = 4000;

// receivedTime is by the browser's clock, which may differ from the node's.
let overview, receivedTime, pollTimer;
let pollIntervalMillis = 2000;
let samples = [];
const errorMessages = { session: "", poll: "" };

// Rounding to an integer would repeat a label of a small axis, and show a low rate of errors as zero.
const formatPlotValue = (value) => (value < 10 ? String(Number(value.toPrecision(2))) : formatCount(value));

function renderPlots() {
  const timeline = selectSamples(samples, overview.unix_milli, overview.status.node_count);
  renderHistory(overview.status);
  drawPlot(getElement("request-latency-plot"), timeline, { p50: "requestP50", p99: "requestP99" }, formatSeconds);
  drawPlot(getElement("requests-plot"), timeline, { all: "requests", "5xx": "errors" }, (rate) => `${formatPlotValue(rate)}/s`);
  drawPlot(getElement("throughput-plot"), timeline, { in: "received", out: "sent", repair: "repairBytes" }, (rate) => `${formatBytes(rate)}/s`);
  drawPlot(getElement("latency-plot"), timeline, { p50: "p50", p99: "p99" }, formatSeconds);
  drawPlot(getElement("backlog-plot"), timeline, { "missing bodies": "missing" }, formatPlotValue);
}

function renderAge() {
  if (!overview) return;
  const ageMillis = Math.max(0, Date.now() - receivedTime);
  const isStale = document.body.classList.toggle("stale", ageMillis > pollIntervalMillis + staleAfterMillis);
  const age = ageMillis < 10000 ? `${Math.floor(ageMillis / 1000)} s` : formatSeconds(ageMillis / 1000);
  getElement("unknown-health").hidden = !isStale || getElement("overview").hidden;
  getElement("age").textContent = isStale ? `out of date: ${age} old` : `updated ${age} ago`;
}

function renderOverview() {
  if (!overview) return;
  renderAge();
  renderPrivilege();
  renderSummary(overview.status);
  renderPlots();
  renderMaps(overview.status);
  renderTables(overview);
  clearOutdatedLookup(overview.status);
}

// showError replaces the message of source, a property of errorMessages.
function showError(source, text) {
  errorMessages[source] = text;
  const message = errorMessages.session || errorMessages.poll;
  updateChildren(getElement("error"), [...createProse("p", message).childNodes]);
  getElement("error").hidden = !message;
}

function setLoggedIn(isLoggedIn) {
  // An error of a login or logout is obsolete once the session has begun or ended.
  if (getElement("overview").hidden === isLoggedIn) showError("session", "");
  getElement("login").hidden = isLoggedIn;
  for (const id of ["overview", "logout", "health", "age"]) getElement(id).hidden = !isLoggedIn;
  if (isLoggedIn) return;
  clearLookup();
  clearBrowser();
  closeDialog();
}

// suggestOtherNodes names nodes that answered last. The cluster does not know their admin addresses, only their hosts.
function suggestOtherNodes() {
  const nodes = overview?.status.nodes.filter((node) => node.answering && node.name !== overview.status.asked_node) ?? [];
  const names = nodes.slice(0, 3).map((node) => `${node.name} (${node.peer_address.replace(/:\d+$/, "")})`);
  return names.length > 0 ? ` Open the console of another node, such as ${names.join(", ")}: \`kavrel console --admin-addr HOST:PORT\` prints its link.` : "";
}

async function updateHistory(intervalMillis) {
  if (await refreshHistory(intervalMillis)) renderPlots();
}

async function pollOverview() {
  try {
    // A hidden tab does not ask, because each answer costs a request to every node.
    if (!document.hidden) {
      const response = await fetch("console/overview", { signal: AbortSignal.timeout(15000) });
      if (response.ok || response.status === 401) showError("poll", "");
      if (response.status === 401) return setLoggedIn(false);
      if (!response.ok) throw new Error(await response.text());
      const current = await response.json();
      if (current.unix_milli !== overview?.unix_milli) {
        const sample = computeSample(overview, current, pollIntervalMillis + staleAfterMillis);
        samples = [...samples.filter((sample) => sample.time > current.unix_milli - plotWindowMillis), sample];
      }
      [overview, receivedTime] = [current, Date.now()];
      pollIntervalMillis = Math.max(pollIntervalMillis, 10 * current.status.node_count);
      setLoggedIn(true);
      renderOverview();
      updateHistory(5 * pollIntervalMillis);
    }
  } catch (error) {
    showError("poll", `The page is out of date: ${describeFailure(error)}${suggestOtherNodes()}`);
  }
  clearTimeout(pollTimer);
  pollTimer = setTimeout(pollOverview, pollIntervalMillis);
}

async function changeSession(method, body) {
  try {
    const response = await fetch("console/session", { method, body });
    if (!response.ok) throw new Error(await response.text());
    savePrivilege(response.headers);
    getElement("login").reset();
    showError("session", "");
    await pollOverview();
  } catch (error) {
    showError("session", method === "DELETE" ? `The logout failed, so the session may still be valid: ${describeFailure(error)}` : describeFailure(error));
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
for (const id of ["nodes", "disks", "buckets", "keys"]) getElement(`${id}-filter`).oninput = () => renderTables(overview);
// A link with a fragment would be taken for a login.
onAction("scroll-to", (id) => getElement(id).closest("section").scrollIntoView());
getElement("range").onchange = () => {
  renderPlots();
  updateHistory(0);
};
window.onresize = document.onvisibilitychange = renderOverview;
setInterval(renderAge, 500);
// Elsewhere the secret key would cross the network as plain text.
if (isSecureContext) getElement("root-key").hidden = false;
else getElement("root-key").remove();
logInFromLink().then(pollOverview);
