// The lookup of one object's shard and copies.
import { fillTable, formatBytes, formatCount, getElement } from "./format.js";
import { describeShard } from "./maps.js";

let pendingLookup;

// clearLookup also cancels a lookup in progress, whose answer would replace message.
export function clearLookup(message = "") {
  pendingLookup?.abort();
  getElement("location").textContent = message;
  getElement("copies").replaceChildren();
}

function renderLocation({ shard, error, version_id: versionID, size, chunks, next_offset: nextOffset }) {
  if (error) return clearLookup(`${error.replace(/\.?$/, ".")} ${describeShard(shard)}`);
  const scope = nextOffset ? ` The table covers the first ${formatBytes(nextOffset)}.` : "";
  clearLookup(`${formatBytes(size)}, version ${versionID}. ${describeShard(shard)}${scope}`);
  const countCopies = (state) => (index) => formatCount(chunks.filter((chunk) => chunk.copies[index] === state).length);
  const states = new Set(["good", ...chunks.flatMap((chunk) => chunk.copies)]);
  fillTable(getElement("copies"), {
    Node: (index) => shard.replicas[index].node,
    ...Object.fromEntries([...states].map((state) => [`Chunks: ${state}`, countCopies(state)])),
  }, [...shard.replicas.keys()]);
}

getElement("lookup").onsubmit = async (event) => {
  event.preventDefault();
  clearLookup("Checking the copies…");
  const { signal } = (pendingLookup = new AbortController());
  try {
    const response = await fetch("console/object", { method: "POST", body: new URLSearchParams(new FormData(event.target)), signal });
    if (!response.ok) throw new Error(await response.text());
    renderLocation(await response.json());
  } catch (error) {
    if (!signal.aborted) clearLookup(error.message);
  }
};
