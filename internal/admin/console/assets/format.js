// Formatting and DOM helpers. All text enters the page through textContent, never as markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, text = "", className = "") {
  const element = document.createElement(tag);
  element.textContent = text;
  element.className = className;
  return element;
}

// updateChildren gives parent the content of children. It keeps each unchanged node, and so the user's text selection.
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(child);
    else if (!current.cloneNode().isEqualNode(child.cloneNode())) current.replaceWith(child);
    else updateChildren(current, [...child.childNodes]);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

export const updateText = (element, text) => updateChildren(element, [document.createTextNode(text)]);

// createProse returns an element in which each command between backticks is a code element.
export function createProse(tag, text, className) {
  const element = createElement(tag, "", className);
  element.append(...text.split(/`(kavrel [^`]*|df [^`]*)`/).map((part, index) => (index % 2 ? createElement("code", part) : part)));
  return element;
}

// createButton returns a button that calls the handler of onAction with argument. Both are attributes, so updateChildren compares them.
export function createButton(text, action, argument, className) {
  const button = Object.assign(createElement("button", text, className), { type: "button" });
  Object.assign(button.dataset, { action, argument });
  return button;
}

export function onAction(action, handler) {
  document.addEventListener("click", ({ target }) => target.dataset?.action === action && handler(target.dataset.argument));
}

// escapeInvisible spells out the characters that would hide or reorder a part of a name.
export const escapeInvisible = (text) =>
  text.replace(/[\p{Cc}\p{Bidi_Control}\u200b\u2028\u2029\ufeff]/gu, (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`);

// describeFailure replaces the browser's own text for a request that got no response.
export const describeFailure = (error) => (error instanceof TypeError || error instanceof DOMException ? "the node does not answer." : error.message);

export const formatDate = (unixMilli) => (unixMilli ? new Date(unixMilli).toLocaleString() : "never");

export const getColor = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

export const formatCount = (count) => Math.round(count).toLocaleString("en-US");

export const formatHealth = (health) => health.replace("_", " ");

export function formatBytes(size) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
  const exponent = size < 1 ? 0 : Math.floor(Math.log2(size) / 10);
  const value = size / 1024 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 10 ? 1 : 0)} ${units[exponent]}`;
}

export function formatSeconds(seconds) {
  if (seconds < 1) return `${(seconds * 1000).toFixed(seconds < 0.01 ? 1 : 0)} ms`;
  if (seconds < 120) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  if (seconds < 172800) return `${(seconds / 3600).toFixed(1)} hours`;
  return `${(seconds / 86400).toFixed(1)} days`;
}

const maxRowCount = 100;

// fillTable replaces the table's content. columns maps each heading to a function from an item to its text or element.
// The severity of an item becomes the class of its row.
export function fillTable(table, columns, items) {
  const createRow = (tag, contents, className) => {
    const row = createElement("tr", "", className);
    for (const content of contents) row.appendChild(createElement(tag)).append(content ?? "");
    return row;
  };
  const rows = items.slice(0, maxRowCount).map((item) => createRow("td", Object.values(columns).map((getText) => getText(item)), item.severity));
  if (items.length === 0) rows.push(createElement("caption", "None"));
  if (items.length > maxRowCount) rows.push(createElement("caption", `First ${maxRowCount} of ${formatCount(items.length)}. The filter finds the others.`));
  updateChildren(table, [createRow("th", Object.keys(columns)), ...rows]);
}

// prepareCanvas sizes and clears the canvas, and returns a context that draws in CSS pixels.
export function prepareCanvas(canvas, height) {
  canvas.style.height = `${height}px`;
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = "11px system-ui, sans-serif";
  return context;
}
