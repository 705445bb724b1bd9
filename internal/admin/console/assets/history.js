// The history that the nodes keep: the points of the selected range, and the events.
import { createElement, formatCount, getElement, updateChildren, updateText } from "./format.js";

const rangeMillis = { "5m": 5 * 60000, "1h": 60 * 60000, "1d": 24 * 60 * 60000 };

// The latest document of each range.
const documents = {};
let requestTime = -Infinity;

const getRange = () => getElement("range").value;

// refreshHistory asks at most once in intervalMillis. After a failure the page keeps its points, which then end early.
export async function refreshHistory(intervalMillis) {
  if (performance.now() - requestTime < intervalMillis) return false;
  requestTime = performance.now();
  const range = getRange();
  try {
    const response = await fetch(`console/history?range=${range}`, { signal: AbortSignal.timeout(15000) });
    if (response.ok) documents[range] = await response.json();
    return response.ok;
  } catch {
    return false;
  }
}

// markPartialPoint flags a point that lacks some of nodeCount nodes. Its values are lower bounds, so a zero is unknown.
const markPartialPoint = (point, nodeCount) =>
  (point.nodeCount < nodeCount ? { ...Object.fromEntries(Object.entries(point).filter(([, value]) => value !== 0)), isPartial: true } : point);

// selectSamples returns the samples to plot and their time axis. In the shortest range the page's own liveSamples,
// which are finer, replace the points of the same time.
export function selectSamples(liveSamples, now, nodeCount) {
  const range = getRange();
  const { points = [], interval_millis: intervalMillis } = documents[range] ?? {};
  const recorded = points.map((point, index) => ({ ...markPartialPoint(point, nodeCount), followsGap: index === 0 || point.time - points[index - 1].time > intervalMillis }));
  const startTime = now - rangeMillis[range];
  if (range !== "5m") return { samples: recorded.filter(({ time }) => time >= startTime), endTime: now, spanMillis: rangeMillis[range] };
  const isLive = ({ time }) => liveSamples.some((sample) => !sample.followsGap && sample.time <= time && time - sample.time < intervalMillis);
  const samples = [...recorded.filter((point) => !isLive(point)), ...liveSamples.filter((sample) => !sample.followsGap)]
    .filter(({ time }) => time >= startTime).sort((a, b) => a.time - b.time)
    .map((sample, index, all) => ({ ...sample, followsGap: index === 0 || sample.time - all[index - 1].time >= 2 * (intervalMillis ?? 10000) }));
  return { samples, endTime: now, spanMillis: Math.max(60000, now - (samples[0]?.time ?? now)) };
}

export function renderHistory(status) {
  const { points = [], events = [] } = documents[getRange()] ?? {};
  const minNodeCount = Math.min(...points.map((point) => point.nodeCount));
  updateText(getElement("coverage"), minNodeCount < status.node_count
    ? `Dashed lines and gaps cover as few as ${formatCount(minNodeCount)} of ${formatCount(status.node_count)} nodes: a node has no history from before its start, or while it is absent.` : "");
  updateChildren(getElement("events"), events.map((event) => {
    const item = createElement("li", event.message, event.warning ? "warning" : "");
    const date = new Date(event.unix_milli);
    item.prepend(createElement("time", date.toDateString() === new Date().toDateString() ? date.toLocaleTimeString() : date.toLocaleString(), "muted"));
    return item;
  }));
}
