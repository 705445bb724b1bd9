// The progress of webhooks and replications.
import { fillTable, formatCount, formatSeconds, getElement } from "./format.js";

// The lag is an upper bound, so it is rounded up.
const formatLag = (seconds) => (seconds < 120 ? `${Math.ceil(seconds)} s` : formatSeconds(60 * Math.ceil(seconds / 60)));

const listDefects = (feed) => [
  feed.gap && `gap (${feed.gap})`,
  feed.dropped_events > 0 && `${formatCount(feed.dropped_events)} events dropped`,
  feed.failed_versions > 0 && `${formatCount(feed.failed_versions)} versions failed`,
].filter(Boolean);

// The count of dropped events is a total, which says nothing about the present.
const isDefective = (feed) => Boolean(feed.error || feed.gap || feed.failed_versions);

function describeRoute(feed) {
  if (feed.name) return `${feed.buckets?.join(", ") ?? "no bucket"} → webhook ${feed.name}`;
  if (feed.source) return `${feed.bucket}, a replica of another site`;
  return feed.remote ? `${feed.bucket} → ${feed.remote}/${feed.remote_bucket}` : `${feed.bucket}, read-only`;
}

// listFeedFigures returns figures for the summary: the worst replication's lag, and the backlog of all webhooks.
export function listFeedFigures({ replications = [], webhooks = [], problems }) {
  const buildFigure = (label, feeds, value, problemCodes) => feeds.length > 0 && {
    label, value, isPartial: feeds.some((feed) => feed.unknown_shards > 0),
    severity: (feeds.some(isDefective) || problems.some((problem) => problemCodes.includes(problem.code))) && "warning",
  };
  const streams = replications.filter((feed) => feed.remote || feed.source);
  return [
    buildFigure("Replication lag", streams, formatLag(Math.max(...streams.map((feed) => feed.lag_seconds))), ["replication_behind", "replica_behind"]),
    buildFigure("Event backlog", webhooks, formatCount(webhooks.reduce((total, feed) => total + feed.backlog_events, 0)), ["webhook_behind"]),
  ];
}

export function renderFeeds({ replications = [], webhooks = [] }) {
  const feeds = [...replications, ...webhooks].map((feed) => ({ ...feed, severity: isDefective(feed) ? "warning" : "" }));
  getElement("feeds-section").hidden = feeds.length === 0;
  fillTable(getElement("feeds"), {
    Route: describeRoute,
    Backlog: (feed) => formatCount(feed.backlog_events) + (feed.unknown_shards > 0 ? " (partial)" : ""),
    "Lag at most": (feed) => formatLag(feed.lag_seconds),
    State: (feed) => [feed.error ? "failing" : feed.state || "active", ...listDefects(feed)].join(", "),
  }, feeds.sort((a, b) => b.severity.localeCompare(a.severity)));
}
