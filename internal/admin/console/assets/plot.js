// Line plots.
import { formatSeconds, getColor, prepareCanvas } from "./format.js";

export const plotWindowMillis = 5 * 60 * 1000;

// splitAtGaps returns the runs of samples that have property, and no time without data between them.
// A run also ends where isPartial changes, and the next one starts with its last sample.
function splitAtGaps(samples, property) {
  const runs = [];
  samples.forEach((sample, index) => {
    if (sample[property] === undefined) return;
    if (sample.followsGap || samples[index - 1]?.[property] === undefined) runs.push([]);
    else if (sample.isPartial !== samples[index - 1].isPartial) runs.push([samples[index - 1]]);
    runs.at(-1).push(sample);
  });
  return runs;
}

// drawPlot draws one line for each entry of series, which maps a label to a property of the samples.
export function drawPlot(canvas, { samples, endTime, spanMillis }, series, formatValue) {
  const [left, top, bottom] = [68, 24, 124];
  const context = prepareCanvas(canvas, bottom + 18);
  const right = canvas.clientWidth - 2;
  const latest = samples.at(-1) ?? {};
  const values = samples.flatMap((sample) => Object.values(series).map((property) => sample[property] ?? 0));
  const maximum = Math.max(0, ...values) * 1.1;

  context.fillStyle = getColor("muted");
  context.fillText(`${formatSeconds(spanMillis / 1000)} ago`, left, bottom + 14);
  context.textAlign = "right";
  context.fillText("now", right, bottom + 14);
  for (const fraction of maximum > 0 ? [0, 0.5, 1] : [0]) {
    const y = bottom - fraction * (bottom - top);
    context.fillStyle = getColor("muted");
    context.fillText(formatValue(maximum * fraction), left - 6, y + 4);
    context.fillStyle = getColor("line");
    context.fillRect(left, y, right - left, 1);
  }

  context.textAlign = "left";
  context.lineWidth = 1.5;
  let legendX = 0;
  const legends = Object.entries(series).map(([label, property], index) => {
    context.strokeStyle = context.fillStyle = getColor(`series-${index}`);
    for (const run of splitAtGaps(samples, property)) {
      const points = run.map((sample) => [
        right - ((endTime - sample.time) / spanMillis) * (right - left),
        bottom - (sample[property] / (maximum || 1)) * (bottom - top),
      ]);
      context.setLineDash(run.at(-1).isPartial ? [3, 3] : []);
      context.beginPath();
      // The offset makes a single sample visible.
      context.moveTo(points[0][0] - 1, points[0][1]);
      for (const point of points) context.lineTo(...point);
      context.stroke();
    }
    const legend = `${label} ${latest[property] === undefined ? "–" : formatValue(latest[property])}`;
    context.fillText(legend, legendX, 10);
    legendX += context.measureText(legend).width + 10;
    return legend;
  });
  canvas.setAttribute("aria-label", legends.join(", "));
}
