/** @import { Change, Status } from "./types.js" */
import { addClickListener, createElement, getInput, setAttributes } from "./dom.js";
import { formatDuration, formatTime } from "./format.js";
import { updateContent } from "./patch.js";
import { renderTable } from "./table.js";
import { getViewParameter, updateView } from "./view.js";

const recentStartSeconds = 24 * 3600;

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
  if (!change.boundary) return createElement("span", "", `on nodes ${change.nodes?.join(", ")}${removal}`);
  // With a new identity, the expanded key replaces an abbreviation that is selected.
  const key = setAttributes(createElement("span", "key", change.boundary), { "data-id": change.boundary.length });
  if (!change.is_long) return key;
  const isExpanded = change.id === getViewParameter("change");
  const button = createElement("button", "link", isExpanded ? "Collapse" : "Expand");
  return createElement("span", "", key, " ", setAttributes(button, { "aria-expanded": String(isExpanded) }));
}

/** Nodes keep their changes in memory. @param {Status} status @returns {string} */
function describeOmission(status) {
  if (status.is_change_list_partial) return "Partial: the changes of some nodes may be missing.";
  const seconds = Math.max(status.time - status.changes_since, 0) / 1000;
  return seconds < recentStartSeconds ? `Partial: a node started ${formatDuration(seconds)} ago, and lists no earlier changes.` : "";
}

/** @param {Status} status @returns {void} */
export function renderChanges(status) {
  const kind = getInput("change-filter").value;
  const changes = status.changes.filter((change) => !kind || change.kind === kind);
  updateContent("change-note", describeOmission(status));
  if (changes.length === 0) {
    updateContent("changes", createElement("caption", "muted", "None since the nodes started."));
    return;
  }
  renderTable("changes", [
    { title: "Time", className: "muted", renderCell: (change) => formatTime(change.time) },
    { title: "Kind", renderCell: (change) => createElement("span", `badge ${kindColors[change.kind]}`, change.kind) },
    { title: "Range", className: "number labelled", renderCell: (change) => String(change.range) },
    { title: "Reason", renderCell: (change) => reasonTexts[`${change.kind} ${change.reason}`] ?? reasonTexts[change.reason] ?? change.reason },
    { title: "Boundary or nodes", className: "elastic", renderCell: createDetail },
  ], changes, (change) => change.id);
}

addClickListener("changes", "button", (id) => updateView({ change: id === getViewParameter("change") ? "" : id }));
