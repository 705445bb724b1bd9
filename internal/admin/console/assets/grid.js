// Maps with one square for each node or shard. Squares shrink as their number grows, so 8,000 fit on a screen.
import { getColor, prepareCanvas } from "./format.js";

// drawGrid draws cells of the form {health, label, isDimmed} and calls onHover with the index under the pointer, or -1.
export function drawGrid(canvas, cells, onHover) {
  const width = canvas.clientWidth;
  const size = Math.max(6, Math.min(56, Math.floor(Math.sqrt((width * 180) / Math.max(cells.length, 1)))));
  const columnCount = Math.max(1, Math.floor(width / size));
  const context = prepareCanvas(canvas, Math.ceil(cells.length / columnCount) * size);
  const side = size - (size > 12 ? 2 : 1);
  const colors = {};
  context.textAlign = "center";
  context.textBaseline = "middle";
  cells.forEach((cell, index) => {
    const [x, y] = [(index % columnCount) * size, Math.floor(index / columnCount) * size];
    context.globalAlpha = cell.isDimmed ? 0.2 : 1;
    context.fillStyle = colors[cell.health] ??= getColor(cell.health);
    context.fillRect(x, y, side, side);
    if (size >= 24 && context.measureText(cell.label).width <= side - 2) {
      context.fillStyle = "#fff";
      context.fillText(cell.label, x + side / 2, y + side / 2);
    }
  });
  canvas.onpointerdown = canvas.onpointermove = (event) => {
    const column = Math.floor(event.offsetX / size);
    const index = Math.floor(event.offsetY / size) * columnCount + column;
    onHover(column < columnCount && index < cells.length ? index : -1);
  };
  canvas.onpointerleave = () => onHover(-1);
}
