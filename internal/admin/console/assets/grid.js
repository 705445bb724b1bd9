// Maps with one square for each node or shard. Squares shrink as their number grows, so 8,000 fit on a screen.
import { getColor, prepareCanvas } from "./format.js";

const sectionLabelWidth = 64;
const maxSectionCount = 32;
const minMeanSectionSize = 3;

// drawGrid draws cells of the form {state, label, section, isDimmed} and outlines the one at markedIndex. The handlers
// get the index of a cell, or -1. Cells are sorted by section. If sections are few and large, each starts a labeled row.
export function drawGrid(canvas, cells, markedIndex, { onHover, onSelect }) {
  const sectionCount = new Set(cells.map((cell) => cell.section)).size;
  const hasSections = sectionCount > 1 && sectionCount <= Math.min(maxSectionCount, cells.length / minMeanSectionSize);
  const left = hasSections ? sectionLabelWidth : 0;
  const width = canvas.clientWidth - left;
  const size = Math.max(5, Math.min(56, Math.floor(Math.sqrt((width * 180) / Math.max(cells.length, 1)))));
  const columnCount = Math.max(1, Math.floor(width / size));
  const startsSection = (index) => hasSections && cells[index].section !== cells[index - 1]?.section;
  let [column, y] = [0, 0];
  const positions = cells.map((_, index) => {
    if (column === columnCount || (index > 0 && startsSection(index))) [column, y] = [0, y + size + (startsSection(index) ? 6 : 0)];
    return { x: left + column++ * size, y };
  });

  const context = prepareCanvas(canvas, y + size + (hasSections ? 6 : 0));
  const side = size - (size > 12 ? 2 : 1);
  const colors = {};
  context.textBaseline = "middle";
  cells.forEach((cell, index) => {
    const { x, y } = positions[index];
    if (startsSection(index)) {
      Object.assign(context, { globalAlpha: 1, fillStyle: getColor("muted"), textAlign: "left" });
      context.fillText(cell.section, 0, y + Math.max(side / 2, 6), sectionLabelWidth - 6);
    }
    // Among small squares, a pale healed one lets the others stand out.
    context.globalAlpha = cell.isDimmed ? 0.15 : cell.state === "healed" && size < 12 ? 0.5 : 1;
    context.fillStyle = colors[cell.state] ??= getColor(cell.state);
    context.fillRect(x, y, side, side);
    if (size >= 24 && context.measureText(cell.label).width <= side - 2) {
      Object.assign(context, { fillStyle: "#fff", textAlign: "center" });
      context.fillText(cell.label, x + side / 2, y + side / 2);
    }
  });
  if (positions[markedIndex]) {
    Object.assign(context, { globalAlpha: 1, strokeStyle: getColor("text"), lineWidth: 2 });
    context.strokeRect(positions[markedIndex].x + 1, positions[markedIndex].y + 1, side - 2, side - 2);
  }

  const findCell = ({ offsetX, offsetY }) => positions.findIndex(({ x, y }) => offsetX >= x && offsetX < x + size && offsetY >= y && offsetY < y + size);
  canvas.onpointermove = (event) => onHover(event.pointerType === "mouse" ? findCell(event) : -1);
  canvas.onpointerleave = () => onHover(-1);
  canvas.onclick = (event) => onSelect(findCell(event));
  canvas.onkeydown = (event) => {
    const index = findKeyTarget(event.key, positions, markedIndex);
    if (index === undefined || cells.length === 0 || event.altKey || event.metaKey) return;
    event.preventDefault();
    onSelect(index);
  };
}

// findKeyTarget returns the index that key selects after index, -1 for no cell, or undefined for another key.
function findKeyTarget(key, positions, index) {
  if (!key.startsWith("Arrow")) return { Home: 0, End: positions.length - 1, Escape: -1 }[key];
  if (index < 0) return 0;
  if (key === "ArrowLeft") return Math.max(index - 1, 0);
  if (key === "ArrowRight") return Math.min(index + 1, positions.length - 1);
  const current = positions[index];
  const row = (key === "ArrowUp" ? positions.findLast(({ y }) => y < current.y) : positions.find(({ y }) => y > current.y)) ?? current;
  return positions.findLastIndex(({ x, y }) => y === row.y && x <= current.x);
}
