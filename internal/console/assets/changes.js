/** @import { Change, Status } from "./types.js" */
import { createElement, getElement, getInput, renderTable } from "./dom.js";
import { formatTime } from "./format.js";

/** @type {Record<string, string | undefined>} by kind and reason, or by reason alone */
const reasonTexts = {
  "split load": "above split_load",
  "split size": "above split_size",
  "split cold_size": "above split_cold_size",
  "merge merge": "small and idle",
  "move merge": "before a merge",
  "move load": "load balance",
  count: "replica balance",
  disk: "disk balance",
  copyset: "fewer peers",
};

/** @type {Record<string, string>} */
const kindColors = { split: "write", merge: "scan", move: "cold" };

/** @param {Change} change @returns {HTMLElement} */
function createDetail(change) {
  const removal = change.removed_nodes ? `, off ${change.removed_nodes.join(", ")}` : "";
  const detail = change.boundary ? createElement("span", "key", change.boundary) : createElement("span", "", `on nodes ${change.nodes?.join(", ")}${removal}`);
  detail.title = detail.textContent ?? "";
  return detail;
}

/** @param {Status} status @returns {void} */
export function renderChanges(status) {
  const kind = getInput("change-filter").value;
  const changes = status.changes.filter((change) => !kind || change.kind === kind);
  renderTable("changes", [
    { title: "Time", className: "muted", renderCell: (change) => formatTime(change.time) },
    { title: "Kind", renderCell: (change) => createElement("span", `badge ${kindColors[change.kind]}`, change.kind) },
    { title: "Range", className: "number", renderCell: (change) => String(change.range) },
    { title: "Reason", renderCell: (change) => reasonTexts[`${change.kind} ${change.reason}`] ?? reasonTexts[change.reason] ?? change.reason },
    { title: "Boundary or nodes", className: "elastic", renderCell: createDetail },
  ], changes);
  if (changes.length === 0) getElement("changes").replaceChildren(createElement("caption", "muted", "None since the nodes started."));
}
