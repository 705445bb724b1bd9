// The health badge, the figures and the list of problems.
import { createElement, formatBytes, formatCount, formatHealth, formatSeconds, getElement, updateChildren, updateText } from "./format.js";

// listFigures returns objects of the form {label, value, note, isPartial, severity}.
function listFigures(status) {
  const { repair, redundancy, space, moves } = status;
  const isPartial = status.unconfirmed_shard_count > 0;
  const missingCount = repair.missing_bodies + redundancy.absent_bodies;
  const minimumTime = repair.minimum_seconds > 0 && `at least ${formatSeconds(repair.minimum_seconds)} left`;
  const missingNotes = [redundancy.absent_bodies > 0 && `${formatCount(redundancy.absent_bodies)} on absent nodes`, repair.missing_bodies > 0 && minimumTime];
  return [
    {
      label: "Nodes answering", value: `${formatCount(status.answering_node_count)} / ${formatCount(status.node_count)}`,
      severity: status.answering_node_count < status.node_count && "warning",
    },
    {
      label: "Shards healed", value: `${formatCount(status.shard_counts.healed ?? 0)} / ${formatCount(status.shard_count)}`,
      note: redundancy.two_copy_shard_count > 0 && `${formatCount(redundancy.two_copy_shard_count)} with two copies`,
    },
    { label: "Objects", value: formatCount(status.object_count), isPartial },
    {
      label: "Data", value: formatBytes(status.logical_bytes), isPartial,
      note: status.usage?.unreleased_bytes > 0 && `${formatBytes(status.usage.unreleased_bytes)} deleted or unfinished`,
    },
    {
      label: "Free for uploads", value: formatBytes(space.upload_bytes), isPartial: space.partial,
      note: `${formatBytes(space.available_bytes)} of ${formatBytes(space.capacity_bytes)} raw`, severity: space.full_shard_count > 0 && "critical",
    },
    { label: "Missing bodies", value: formatCount(missingCount), isPartial, note: missingNotes.filter(Boolean).join(", "), severity: missingCount > 0 && "warning" },
    moves.running_count + moves.waiting_count > 0 && {
      label: "Moves", value: `${formatCount(moves.running_count)} running`,
      note: `${formatBytes(moves.remaining_bytes)} of ${formatBytes(moves.total_bytes)} left` +
        (moves.waiting_count > 0 ? `, at least ${formatCount(moves.waiting_count)} more to start` : ""),
    },
    repair.unreachable_chunks > 0 && { label: "Unreachable chunks", value: formatCount(repair.unreachable_chunks), note: "on absent nodes", severity: "critical" },
    repair.unreadable_chunks > 0 && { label: "Unreadable chunks", value: formatCount(repair.unreadable_chunks), note: "on failing disks", severity: "critical" },
    {
      label: "Lost chunks", value: repair.loss_unknown ? "unknown" : formatCount(repair.lost_chunks),
      severity: (repair.loss_unknown || repair.lost_chunks > 0) && "critical",
    },
  ].filter(Boolean);
}

export function renderSummary(status) {
  const badges = [createElement("span", formatHealth(status.health), `badge ${status.health}`)];
  if (status.space.full_shard_count > 0) {
    if (status.healed) badges.pop();
    badges.push(createElement("span", "uploads refused", "badge unavailable"));
  }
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
    const item = createElement("li", problem.message, problem.severity);
    if (problem.action) item.append(createElement("div", problem.action, "muted"));
    return item;
  }));
}
