// Turns the cumulative counters of two overviews into one sample of rates and latency quantiles.

// computeSample compares each node with itself, so a node that restarts or stops answering causes no spike.
// Overviews that are over maxIntervalMillis apart give no rates.
export function computeSample(previous, current, maxIntervalMillis) {
  const { repair, redundancy } = current.status;
  const sample = { time: current.unix_milli, missing: repair.missing_bodies + redundancy.absent_bodies, repairBytes: repair.bytes_per_second };
  if (!previous || current.unix_milli - previous.unix_milli > maxIntervalMillis) return { ...sample, followsGap: true };
  const seconds = (current.unix_milli - previous.unix_milli) / 1000;
  Object.assign(sample, { requests: 0, errors: 0, received: 0, sent: 0 });
  for (const [node, after] of Object.entries(current.traffic)) {
    const before = previous.traffic[node];
    if (!before) continue;
    const getRate = (name) => Math.max(0, after[name] - before[name]) / seconds;
    sample.requests += getRate("requests");
    sample.errors += getRate("server_errors");
    sample.received += getRate("received_bytes");
    sample.sent += getRate("sent_bytes");
  }
  [sample.p50, sample.p99] = computeLatency(previous, current, current.commit_bounds, "commits", "commit_counts");
  [sample.requestP50, sample.requestP99] = computeLatency(previous, current, current.request_bounds ?? [], "timed_requests", "request_counts");
  return sample;
}

// computeLatency returns the p50 and p99 of the histogram that has the properties totalName and countsName, or no value.
function computeLatency(previous, current, bounds, totalName, countsName) {
  const counts = bounds.map(() => 0);
  let totalCount = 0;
  for (const [node, after] of Object.entries(current.traffic)) {
    const before = previous.traffic[node];
    if (!before || after[totalName] <= before[totalName]) continue;
    totalCount += after[totalName] - before[totalName];
    counts.forEach((_, index) => (counts[index] += (after[countsName]?.[index] ?? 0) - (before[countsName]?.[index] ?? 0)));
  }
  return totalCount > 0 ? [0.5, 0.99].map((quantile) => computeQuantile(bounds, counts, quantile * totalCount)) : [];
}

// computeQuantile interpolates within the cumulative histogram bucket that holds rank.
function computeQuantile(bounds, counts, rank) {
  const index = counts.findIndex((count) => count >= rank);
  if (index < 0) return bounds.at(-1);
  const [lowerBound, lowerCount] = index > 0 ? [bounds[index - 1], counts[index - 1]] : [0, 0];
  return lowerBound + ((bounds[index] - lowerBound) * (rank - lowerCount)) / (counts[index] - lowerCount);
}
