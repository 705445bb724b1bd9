// Turns the cumulative counters of two overviews into one sample of rates and latency quantiles.

// computeSample compares each node with itself, so a node that restarts or stops answering causes no spike.
// Overviews that are over maxIntervalMillis apart give no rates.
export function computeSample(previous, current, maxIntervalMillis) {
  const { repair, redundancy } = current.status;
  const sample = { time: current.unix_milli, missing: repair.missing_bodies + redundancy.absent_bodies, repairBytes: repair.bytes_per_second };
  if (!previous || current.unix_milli - previous.unix_milli > maxIntervalMillis) return { ...sample, followsGap: true };
  const seconds = (current.unix_milli - previous.unix_milli) / 1000;
  const counts = current.commit_bounds.map(() => 0);
  let commitCount = 0;
  Object.assign(sample, { requests: 0, errors: 0, received: 0, sent: 0 });
  for (const [node, after] of Object.entries(current.traffic)) {
    const before = previous.traffic[node];
    if (!before) continue;
    const getRate = (name) => Math.max(0, after[name] - before[name]) / seconds;
    sample.requests += getRate("requests");
    sample.errors += getRate("server_errors");
    sample.received += getRate("received_bytes");
    sample.sent += getRate("sent_bytes");
    if (after.commits <= before.commits) continue;
    commitCount += after.commits - before.commits;
    counts.forEach((_, index) => (counts[index] += (after.commit_counts?.[index] ?? 0) - (before.commit_counts?.[index] ?? 0)));
  }
  if (commitCount > 0) {
    sample.p50 = computeQuantile(current.commit_bounds, counts, 0.5 * commitCount);
    sample.p99 = computeQuantile(current.commit_bounds, counts, 0.99 * commitCount);
  }
  return sample;
}

// computeQuantile interpolates within the cumulative histogram bucket that holds rank.
function computeQuantile(bounds, counts, rank) {
  const index = counts.findIndex((count) => count >= rank);
  if (index < 0) return bounds.at(-1);
  const [lowerBound, lowerCount] = index > 0 ? [bounds[index - 1], counts[index - 1]] : [0, 0];
  return lowerBound + ((bounds[index] - lowerBound) * (rank - lowerCount)) / (counts[index] - lowerCount);
}
