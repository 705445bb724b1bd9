// The listing of one directory of a bucket, page by page.
import { createButton, createElement, describeFailure, escapeInvisible, fillTable, formatBytes, formatDate, getElement, onAction } from "./format.js";
import { clearPreview, showPreview } from "./preview.js";
import { callPrivileged } from "./privilege.js";

// markers holds the name that precedes each page up to the shown one. nextMarker is undefined on the last page.
let bucket, directory, prefix, markers, nextMarker, pendingListing;

export function clearBrowser() {
  pendingListing?.abort();
  clearPreview();
  getElement("browser").hidden = true;
  for (const id of ["entries", "breadcrumbs"]) getElement(id).replaceChildren();
}

const createLink = (text, action, key) => createButton(escapeInvisible(text), action, key, "link");

function renderBreadcrumbs() {
  const segments = directory.match(/[^/]*\//g) ?? [];
  const links = segments.map((segment, index) => createLink(segment, "open-prefix", segments.slice(0, index + 1).join("")));
  getElement("breadcrumbs").replaceChildren(createLink(`${bucket}/`, "open-prefix", ""), ...links);
}

function renderEntries(entries) {
  const requireObject = (getText) => (entry) => (entry.is_prefix ? "" : getText(entry));
  fillTable(getElement("entries"), {
    Name: (entry) => (entry.key === directory
      ? createButton("(object with the name of this prefix)", "open-object", entry.key, "link")
      : createLink(entry.key.slice(directory.length), entry.is_prefix ? "open-prefix" : "open-object", entry.key)),
    Size: requireObject((entry) => formatBytes(entry.size)),
    Modified: requireObject((entry) => formatDate(entry.modified_unix_milli)),
    Class: requireObject((entry) => entry.storage_class),
  }, entries);
}

async function loadPage() {
  pendingListing?.abort();
  const { signal } = (pendingListing = new AbortController());
  const [previous, next, state] = ["previous-page", "next-page", "browse-state"].map(getElement);
  clearPreview();
  renderBreadcrumbs();
  getElement("entries").replaceChildren();
  [previous.disabled, next.disabled, state.textContent] = [markers.length === 1, true, "Listing…"];
  try {
    const { entries, truncated } = await callPrivileged("list", { bucket, key: prefix, after: markers.at(-1) }, signal);
    nextMarker = truncated ? entries.at(-1).key : undefined;
    renderEntries(entries);
    [next.disabled, state.textContent] = [!truncated, `Page ${markers.length}`];
  } catch (error) {
    if (!signal.aborted) state.replaceChildren(createElement("span", `The listing failed: ${describeFailure(error)}`, "failure"));
  }
}

function openPrefix(newPrefix) {
  [prefix, directory, markers] = [newPrefix, newPrefix.slice(0, newPrefix.lastIndexOf("/") + 1), [""]];
  getElement("prefix-form").elements.prefix.value = prefix.slice(directory.length);
  return loadPage();
}

onAction("browse", async (name) => {
  bucket = name;
  getElement("browser").hidden = false;
  await openPrefix("");
  getElement("browser").scrollIntoView();
});
onAction("open-prefix", openPrefix);
onAction("open-object", (key) => showPreview(bucket, key));
onAction("close-browser", clearBrowser);
onAction("next-page", () => {
  markers.push(nextMarker);
  loadPage();
});
onAction("previous-page", () => {
  markers.pop();
  loadPage();
});
getElement("prefix-form").onsubmit = (event) => {
  event.preventDefault();
  openPrefix(directory + event.target.elements.prefix.value);
};
