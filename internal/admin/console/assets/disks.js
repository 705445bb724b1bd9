// The state of each body disk, and their ranking.
import { formatCount } from "./format.js";

const nearlyFullFraction = 0.9;
// A disk is conspicuous if the used fraction of its volume exceeds the cluster's median by this much.
const maxFractionAboveMedian = 0.25;

// getUsedFraction takes a disk or the sum of all. Like df, it omits the space that is reserved for root.
export const getUsedFraction = (disk) => (disk.used_bytes > 0 ? disk.used_bytes / (disk.used_bytes + disk.free_bytes) : 0);

export const formatPercent = (fraction) => `${Math.round(100 * fraction)}%`;

export function describeDiskErrors(disk) {
  const unreplacedNote = disk.quarantined_count > 0 ? `, ${formatCount(disk.quarantined_count)} not yet replaced` : "";
  const badCount = Math.max(disk.bad_copy_count ?? 0, disk.quarantined_count ?? 0);
  return [badCount > 0 && `${formatCount(badCount)} bad ${badCount === 1 ? "copy" : "copies"}${unreplacedNote}`, disk.error].filter(Boolean).join("; ");
}

// listDisks returns the disks of the answering nodes, worst first, each with node, usedFraction, defects and severity added.
export function listDisks(status) {
  const disks = status.nodes.flatMap((node) => (node.disks ?? []).map((disk) => ({ ...disk, node, usedFraction: getUsedFraction(disk) })));
  const fractions = disks.filter((disk) => disk.in_service).map((disk) => disk.usedFraction).sort((a, b) => a - b);
  const median = fractions[(fractions.length - 1) >> 1];
  for (const disk of disks) {
    const isFull = disk.state === "full" || disk.lacks_inodes;
    const isNearlyFull = disk.usedFraction >= nearlyFullFraction;
    disk.defects = [
      !disk.in_service && "out of service",
      (disk.stalled || disk.state === "stalled") && "stalled",
      isFull && (disk.lacks_inodes ? "no free inode" : "full"),
      !isFull && isNearlyFull && "nearly full",
      !isFull && !isNearlyFull && disk.usedFraction > median + maxFractionAboveMedian && "fuller than most",
      disk.in_service && describeDiskErrors(disk) && "has errors",
    ].filter(Boolean);
    disk.severity = !disk.in_service || isFull ? "critical" : disk.defects.length > 0 ? "warning" : "";
  }
  const getRank = (disk) => ["critical", "warning", ""].indexOf(disk.severity);
  return disks.sort((a, b) => getRank(a) - getRank(b) || (b.bad_copy_count ?? 0) - (a.bad_copy_count ?? 0) ||
    Math.round(100 * b.usedFraction) - Math.round(100 * a.usedFraction));
}

export const describeDiskState = (disk) => [disk.state === "draining" && "draining", ...disk.defects].filter(Boolean).join(", ") || disk.state;
