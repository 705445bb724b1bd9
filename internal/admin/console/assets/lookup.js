// The lookup of one object's shard and copies.
import { describeFailure, fillTable, formatBytes, formatCount, formatHealth, getElement } from "./format.js";
import { cellStates, describeShard } from "./maps.js";

let pendingLookup;
// shownShardIndex is undefined while no result is shown. shownHealth includes the checked copies. latestShards are those of the latest overview.
let shownShardIndex, shownHealth;
let latestShards = [];

// clearLookup also cancels a lookup in progress, whose answer would replace message.
export function clearLookup(message = "") {
  pendingLookup?.abort();
  shownShardIndex = undefined;
  getElement("location").textContent = message;
  getElement("copies").replaceChildren();
}

// clearOutdatedLookup removes the result if status shows a new fault of its shard that is worse than what the lookup has found.
export function clearOutdatedLookup(status) {
  const [previous, current] = [latestShards[shownShardIndex], status.shards[shownShardIndex]];
  latestShards = status.shards;
  if (current && current.health !== previous?.health && cellStates.indexOf(current.health) < cellStates.indexOf(shownHealth)) {
    clearLookup(`Shard ${current.group} became ${formatHealth(current.health)} at ${new Date().toLocaleTimeString()}. Find the object again.`);
  }
}

function describeStripes(chunks) {
  const stripes = chunks.flatMap((chunk) => chunk.stripe ?? []);
  if (stripes.length === 0) return "";
  const badNodes = new Set(stripes.flatMap((stripe) => stripe.fragments).filter((fragment) => fragment.state !== "good").map((fragment) => fragment.node));
  const fragments = badNodes.size > 0 ? `Fragments on ${[...badNodes].join(", ")} are not good.` : "Every fragment is good.";
  return ` Coded chunks: ${formatCount(stripes.length)}, readable: ${formatCount(stripes.filter((stripe) => stripe.readable).length)}. ${fragments}`;
}

function renderLocation({ shard, error, version_id: versionID, size, chunks, next_offset: nextOffset }) {
  if (error) return clearLookup(`${error.replace(/\.?$/, ".")} ${describeShard(shard)}`);
  const scope = nextOffset ? ` The table covers the first ${formatBytes(nextOffset)}.` : "";
  clearLookup(`${formatBytes(size)}, version ${versionID}. ${describeShard(shard)}${describeStripes(chunks)}${scope}`);
  if (chunks.length > 0 && chunks.every((chunk) => chunk.stripe)) return;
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
    const result = await response.json();
    renderLocation(result);
    getElement("location").append(` Checked at ${new Date().toLocaleTimeString()}.`);
    [shownShardIndex, shownHealth] = [Number(result.shard.group), result.shard.health];
  } catch (error) {
    if (!signal.aborted) clearLookup(`The lookup failed: ${describeFailure(error)}`);
  }
};
