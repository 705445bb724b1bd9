// The routine actions. Each calls the admin operation of its command, so the node makes the same checks.
import { createChoice, createField, openDialog } from "./dialog.js";
import { createElement, formatBytes, formatCount, onAction } from "./format.js";
import { callPrivileged } from "./privilege.js";

// The node ends an operation after 30 seconds.
const operationTimeoutMillis = 40000;
const dayMillis = 24 * 60 * 60 * 1000;

const callOperation = (path, request) => callPrivileged(path, request, AbortSignal.timeout(operationTimeoutMillis));
const createParagraph = (text, className) => createElement("p", text, className);

// confirmChange asks with the paragraphs of prepare, and then sends request to the operation at path.
function confirmChange({ title, verb, prepare, path, request, describeResult }) {
  openDialog({ title, verb, prepare, execute: async () => [describeResult(await callOperation(path, request))].flat().map((text) => createParagraph(text)) });
}

onAction("create-bucket", () => openDialog({
  title: "Create a bucket", verb: "Create",
  prepare: () => [
    createField("Name", { name: "bucket", required: true }),
    createField("Prefix depth", { name: "depth", type: "number", min: 0, value: 0, required: true }),
    createParagraph("With a depth of 1, a listing inside user123/ reads 8 shards instead of all. It cannot change.", "muted"),
  ],
  async execute({ bucket, depth }) {
    const { name } = await callOperation("bucket/create", { name: bucket.value.trim(), prefix_depth: depth.valueAsNumber });
    return [createParagraph(`Created bucket ${name}.`)];
  },
}));

onAction("delete-bucket", (name) => confirmChange({
  title: `Delete bucket ${name}`, verb: "Delete", path: "bucket/delete", request: { name },
  prepare: () => [createParagraph("This deletes the bucket and its settings. It is refused while the bucket has any version of an object.")],
  describeResult: () => `Deleted bucket ${name}.`,
}));

function buildKeyRequest({ label, access, buckets, prefix, days }) {
  const bucketNames = buckets.value.split(/[\s,]+/).filter(Boolean);
  // An empty list would select every bucket, which only * may do.
  if (bucketNames.length === 0) throw new Error("Buckets is empty, expected names or *.");
  return {
    name: label.value, read_only: access.value === "read-only", no_delete: access.value === "no-delete",
    buckets: buckets.value.trim() === "*" ? undefined : bucketNames, prefixes: prefix.value ? [prefix.value] : undefined,
    expires_unix_milli: days.value ? Date.now() + days.valueAsNumber * dayMillis : undefined,
  };
}

onAction("create-key", () => openDialog({
  title: "Create an access key", verb: "Create",
  prepare: () => [
    createField("Name", { name: "label", placeholder: "Who uses the key" }),
    createChoice("Access", "access", { "read-only": "Read and list", "no-delete": "Also write, but not delete", "read-write": "Also write and delete" }),
    createField("Buckets", { name: "buckets", placeholder: "Names with commas, or * for all", required: true }),
    createField("Prefix", { name: "prefix", placeholder: "All objects" }),
    createField("Lifetime in days", { name: "days", type: "number", min: 1, max: 36500, placeholder: "Unlimited" }),
  ],
  async execute(fields) {
    const key = await callOperation("key/create", buildKeyRequest(fields));
    return [
      createParagraph("The secret is shown only once."),
      createElement("pre", `AWS_ACCESS_KEY_ID=${key.access_key}\nAWS_SECRET_ACCESS_KEY=${key.secret_key}`),
      ...(key.notices ?? []).map((notice) => createParagraph(notice, "warning")),
    ];
  },
}));

onAction("revoke-key", (accessKey) => confirmChange({
  title: `Revoke ${accessKey}`, verb: "Revoke", path: "key/revoke", request: { access_key: accessKey },
  prepare: () => [createParagraph("This deletes the access key. Its clients and presigned URLs stop working.")],
  describeResult: ({ unconfirmed_nodes: names }) => [
    `Revoked ${accessKey}.`,
    ...(names.length > 0 ? [`${names.join(", ")} did not confirm, and may accept the key until they receive the current map. Stop them if they run but are cut off.`] : []),
  ],
}));

onAction("start-maintenance", (node) => confirmChange({
  title: `Start the maintenance of ${node}`, verb: "Start", path: "node/maintenance", request: { node, set: true },
  async prepare() {
    const { ok_to_stop: isSafe, blocking_groups: groups } = await callOperation("node/ok-to-stop", { nodes: [node] });
    return [
      createParagraph("The node can then stay down without having its replicas rebuilt elsewhere. Its shards have one copy fewer while it is down."),
      isSafe ? createParagraph(`It is safe to stop ${node} now.`)
        : createParagraph(`Do not stop ${node} now: ${formatCount(groups.length)} groups would lack a majority of complete voters that take uploads.`, "failure"),
    ];
  },
  describeResult: () => `Maintenance of ${node} is on.`,
}));

onAction("end-maintenance", (node) => confirmChange({
  title: `End the maintenance of ${node}`, verb: "End", path: "node/maintenance", request: { node, set: false },
  prepare: () => [createParagraph("If the node stays down, its replicas are then rebuilt elsewhere.")],
  describeResult: () => `Maintenance of ${node} is off.`,
}));

onAction("drain", (node) => confirmChange({
  title: `Drain ${node}`, verb: "Drain", path: "node/drain", request: { node, set: true },
  async prepare() {
    const { moves } = await callOperation("node/drain-preview", { node });
    const size = formatBytes(moves.reduce((total, move) => total + move.bytes, 0));
    return [createParagraph(`This moves ${formatCount(moves.length)} replicas with ${size} to other nodes. Each is copied before the node gives it up.`)];
  },
  describeResult: () => `${node} is draining. The table of nodes says when it is safe to stop and remove.`,
}));

onAction("cancel-drain", (node) => confirmChange({
  title: `Cancel the drain of ${node}`, verb: "Cancel the drain", path: "node/drain", request: { node, set: false },
  prepare: () => [createParagraph("This reverts the moves in progress, and lets the node receive replicas again.")],
  describeResult: () => `${node} is no longer draining.`,
}));
