// The health badge, the figures and the list of problems.
import { describeDiskState, formatPercent, getUsedFraction, listDisks } from "./disks.js";
import { listFeedFigures } from "./feeds.js";
import { createElement, createProse, formatBytes, formatCount, formatHealth, formatSeconds, getElement, updateChildren, updateText } from "./format.js";

// These problems stop clients whatever the health of the shards is, so each has its own badge.
const blockingProblemLabels = { excluded: "nodes excluded", upgrade_pending: "upgrade pending" };

function buildDiskFigure(status) {
  const disks = listDisks(status);
  const [worst, defectiveCount] = [disks[0], disks.filter((disk) => disk.severity).length];
  if (!worst) return undefined;
  const fullestFraction = disks.reduce((maximum, disk) => Math.max(maximum, disk.usedFraction), 0);
  return {
    label: "Healthy disks", value: `${formatCount(disks.length - defectiveCount)} / ${formatCount(disks.length)}`, isPartial: status.space.partial,
    note: defectiveCount > 0 ? `${worst.node.name}: ${describeDiskState(worst)}` : `the fullest is ${formatPercent(fullestFraction)} used`,
    severity: worst.severity,
  };
}

function buildCodingFigure(coding, isPartial) {
  const spareCount = coding.spare_holder_count;
  const notes = [
    coding.code || "the cluster is too small",
    coding.logical_bytes > 0 && `${(coding.stored_bytes / coding.logical_bytes).toFixed(2)} per byte`,
    spareCount !== undefined && `${formatCount(Math.max(spareCount, 0))} spare holders`,
    coding.queued_bytes > 0 && `${formatBytes(coding.queued_bytes)} queued`,
  ];
  return { label: "Coded data", value: formatBytes(coding.logical_bytes), isPartial, note: notes.filter(Boolean).join(", "), severity: spareCount <= 0 && "critical" };
}

const refusesUploads = (space) => space.full_shard_count > 0 || space.diskless_shard_count > 0;

function buildSpaceFigure(space) {
  const notes = [
    space.two_copy_upload_bytes > 0 && "with only two copies",
    space.capacity_bytes > 0 && `${formatPercent(getUsedFraction(space))} of ${formatBytes(space.capacity_bytes)} used`,
  ];
  return {
    label: "Free for uploads", value: formatBytes(space.two_copy_upload_bytes ?? space.upload_bytes), isPartial: space.partial, note: notes.filter(Boolean).join(", "),
    severity: refusesUploads(space) ? "critical" : space.two_copy_upload_bytes > 0 && "warning",
  };
}

// listFigures returns objects of the form {label, value, note, isPartial, severity}.
function listFigures(status) {
  const { repair, redundancy, space, moves } = status;
  const isPartial = status.unconfirmed_shard_count > 0;
  const missingCount = repair.missing_bodies + redundancy.absent_bodies;
  const minimumTime = repair.minimum_seconds > 0 && `at least ${formatSeconds(repair.minimum_seconds)} left`;
  const timeLeft = repair.estimated_seconds > 0 ? `about ${formatSeconds(repair.estimated_seconds)} left` : minimumTime;
  const repairNotes = repair.missing_bodies > 0 ? [repair.missing_bytes > 0 && formatBytes(repair.missing_bytes), timeLeft] : [];
  const missingNotes = [redundancy.absent_bodies > 0 && `${formatCount(redundancy.absent_bodies)} on absent nodes`, ...repairNotes];
  return [
    {
      label: "Nodes answering", value: `${formatCount(status.answering_node_count)} / ${formatCount(status.node_count)}`,
      severity: status.answering_node_count < status.node_count && "warning",
    },
    {
      label: "Shards healed", value: `${formatCount(status.shard_counts.healed ?? 0)} / ${formatCount(status.shard_count)}`,
      note: redundancy.two_copy_shard_count > 0 && `${formatCount(redundancy.two_copy_shard_count)} with two copies`,
    },
    buildDiskFigure(status),
    { label: "Objects", value: formatCount(status.object_count), isPartial },
    {
      label: "Data", value: formatBytes(status.logical_bytes), isPartial,
      note: status.usage?.unreleased_bytes > 0 && `${formatBytes(status.usage.unreleased_bytes)} deleted or unfinished`,
    },
    status.coding && buildCodingFigure(status.coding, isPartial),
    buildSpaceFigure(space),
    { label: "Missing bodies", value: formatCount(missingCount), isPartial, note: missingNotes.filter(Boolean).join(", "), severity: missingCount > 0 && "warning" },
    moves.running_count + moves.waiting_count > 0 && {
      label: "Moves", value: `${formatCount(moves.running_count)} running`,
      note: `${formatBytes(moves.remaining_bytes)} of ${formatBytes(moves.total_bytes)} left` +
        (moves.waiting_count > 0 ? `, at least ${formatCount(moves.waiting_count)} more to start` : ""),
    },
    status.splits.running_count + status.splits.missing_shard_count > 0 && {
      label: "Splits", value: `${formatCount(status.splits.running_count)} running`,
      note: status.splits.missing_shard_count > 0 && `${formatCount(status.splits.missing_shard_count)} shards to add`,
    },
    ...listFeedFigures(status),
    status.scrub.paused && { label: "Scrub", value: "paused", note: "only reads find corruption", severity: "warning" },
    repair.unreachable_chunks > 0 && { label: "Unreachable chunks", value: formatCount(repair.unreachable_chunks), note: "on absent nodes", severity: "critical" },
    repair.unreadable_chunks > 0 && { label: "Unreadable chunks", value: formatCount(repair.unreadable_chunks), note: "on failing disks", severity: "critical" },
    {
      label: "Lost chunks", value: repair.loss_unknown ? "unknown" : formatCount(repair.lost_chunks),
      severity: (repair.loss_unknown || repair.lost_chunks > 0) && "critical",
    },
  ].filter(Boolean);
}

function createHealthBadge({ health, repair, answering_node_count, node_count, problems }) {
  const isStalled = problems.some((problem) => problem.code === "repair_stalled") && !(repair.bytes_per_second > 0);
  const isWaiting = answering_node_count < node_count && repair.missing_bodies === 0;
  if (health !== "healing" || !(isStalled || isWaiting)) return createElement("span", formatHealth(health), `badge ${health}`);
  return createElement("span", isStalled ? "degraded, repair stalled" : "degraded, not rebuilding", "badge at_risk");
}

export function renderSummary(status) {
  const codes = new Set(status.problems.map((problem) => problem.code));
  const blockingLabels = [refusesUploads(status.space) && "uploads refused", ...[...codes].map((code) => blockingProblemLabels[code])].filter(Boolean);
  const badges = status.healed && blockingLabels.length > 0 ? [] : [createHealthBadge(status)];
  badges.push(...blockingLabels.map((label) => createElement("span", label, "badge unavailable")));
  if (codes.has("unproven_writes")) badges.push(createElement("span", "unproven writes", "badge at_risk"));
  if (status.moves.running_count + status.moves.waiting_count > 0) badges.push(createElement("span", "moving", "badge moving"));
  updateChildren(getElement("health"), badges);
  updateText(getElement("origin"), status.cluster_id ? `cluster ${status.cluster_id}, seen from ${status.asked_node}` : status.asked_node);
  updateChildren(getElement("figures"), listFigures(status).map(({ label, value, note, isPartial, severity }) => {
    const figure = createElement("div", "", severity || "");
    figure.append(createElement("dt", isPartial ? `${label} (partial)` : label), createElement("dd", value));
    if (note) figure.append(createElement("dd", note, "muted"));
    return figure;
  }));
  updateChildren(getElement("problems"), status.problems.map((problem) => {
    const item = createProse("li", problem.message, problem.severity);
    if (problem.action) item.append(createProse("div", problem.action, "muted"));
    return item;
  }));
}
