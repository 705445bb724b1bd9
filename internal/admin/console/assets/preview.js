// The properties, preview and download link of one object. Its content enters the page only as text or through a media element.
import { createElement, describeFailure, escapeInvisible, formatBytes, formatDate, getElement } from "./format.js";
import { callPrivileged, requireSuccess } from "./privilege.js";

const maxTextBytes = 64 << 10;
const maxImageBytes = 64 << 20;

let pendingPreview;

export function clearPreview() {
  pendingPreview?.abort();
  getElement("preview").replaceChildren();
}

const createNote = (text) => createElement("p", text, "muted");

function createProperties(object) {
  const list = createElement("dl");
  const properties = [
    ["Size", formatBytes(object.size)], ["Modified", formatDate(object.modified_unix_milli)], ["Class", object.storage_class],
    ["Type", object.content_type], ["Encoding", object.content_encoding], ["Version", object.version_id], ["ETag", object.etag],
    ...Object.entries(object.metadata ?? {}).map(([name, value]) => [`x-amz-meta-${name}`, value || " "]),
  ];
  for (const [name, value] of properties) if (value) list.append(createElement("dt", name), createElement("dd", escapeInvisible(value)));
  return list;
}

// decodeText uses the byte order mark, or else the charset of contentType, or else UTF-8.
function decodeText(bytes, contentType) {
  const markedEncoding = { "255,254": "utf-16le", "254,255": "utf-16be", "239,187": "utf-8" }[bytes.subarray(0, 2).join()];
  try {
    return new TextDecoder(markedEncoding ?? contentType.match(/;\s*charset="?([^\s";]+)/i)?.[1]).decode(bytes);
  } catch {
    // The browser does not know the charset.
    return new TextDecoder().decode(bytes);
  }
}

async function createContent({ content_type: contentType, preview_type: previewType, content_url: url, size }, signal) {
  const kind = previewType.split("/")[0];
  if (size === 0) return [createNote("The object is empty.")];
  if (!kind) return [createNote("This type has no preview.")];
  if (kind === "image" && size > maxImageBytes) return [createNote(`An image of over ${formatBytes(maxImageBytes)} has no preview.`)];
  if (kind === "text") {
    const response = await fetch(url, { headers: { Range: `bytes=0-${maxTextBytes - 1}` }, signal });
    await requireSuccess(response);
    const text = decodeText(new Uint8Array(await response.arrayBuffer()), contentType);
    return [createElement("pre", text), size > maxTextBytes ? createNote(`The first ${formatBytes(maxTextBytes)} are shown.`) : ""];
  }
  const media = kind === "image" ? Object.assign(createElement("img"), { alt: "Preview" }) : Object.assign(createElement(kind), { controls: true, preload: "metadata" });
  media.onerror = () => media.replaceWith(createNote(`The browser could not load or decode the object as ${previewType}.`));
  return [Object.assign(media, { src: url })];
}

export async function showPreview(bucket, key) {
  clearPreview();
  const { signal } = (pendingPreview = new AbortController());
  const preview = getElement("preview");
  preview.append(createElement("h3", escapeInvisible(key)));
  try {
    const object = await callPrivileged("describe", { bucket, key }, signal);
    preview.append(Object.assign(createElement("a", "Download"), { href: object.content_url, download: "" }), createProperties(object));
    preview.append(...(await createContent(object, signal)));
  } catch (error) {
    if (!signal.aborted) preview.append(createElement("p", `The object could not be read: ${describeFailure(error)}`, "failure"));
  }
  preview.scrollIntoView({ block: "nearest" });
}
