// The details of one column of the key map, and the list of the busiest ranges.

/** @import { Cell, Status } from "./types.js" */
/** @import { Content } from "./dom.js" */
/** @import { Column } from "./table.js" */
import { createElement, setAttributes } from "./dom.js";
import { formatCount, formatLoad, formatSize } from "./format.js";
import { updateContent } from "./patch.js";
import { renderTable } from "./table.js";

/** @param {Cell} cell @returns {string} */
export function describeCell(cell) {
  return cell.range_count === 1 ? `Range ${cell.range}` : formatCount(cell.range_count, "range");
}

/** @param {number} byteCount @param {boolean} [isEstimated] @returns {string} */
const formatRangeSize = (byteCount, isEstimated) => (isEstimated ? "≈ " : "") + formatSize(byteCount);

/** @param {Cell} cell @returns {Record<string, Content>} */
function listProperties(cell) {
  const properties = {
    From: createElement("span", "key", cell.start),
    To: createElement("span", "key", cell.end),
    Load: formatLoad(cell, " requests/s"),
    Hot: `${formatRangeSize(cell.hot_bytes, cell.is_hot_estimated)}; ${formatRangeSize(cell.pending_bytes, cell.is_hot_estimated)} not uploaded`,
    Cold: formatRangeSize(cell.cold_bytes, cell.is_cold_estimated),
    ...(cell.is_hot_estimated || cell.is_cold_estimated ? { "≈": "A split halves sizes, wherever the keys are" } : {}),
  };
  const createAlert = (/** @type {string} */ text) => createElement("span", "badge critical", text);
  if (cell.range_count === 1) {
    const leader = cell.leader ? `node ${cell.leader}` : createAlert("no leader");
    return { ...properties, Nodes: cell.replicas.join(", "), Leader: leader };
  }
  const leaders = cell.leaderless_count ? createAlert(`${cell.leaderless_count} without a leader`) : "all elected";
  return { ...properties, Busiest: formatLoad({ ...cell, load: cell.max_load }, " requests/s"), Leaders: leaders };
}

/** @param {Cell | undefined} cell @returns {void} */
export function renderDetail(cell) {
  // With a new identity, no selected text of another range remains.
  const identity = { "data-id": cell ? `${cell.range} ${cell.range_count > 1}` : "" };
  const title = createElement("span", "", cell ? describeCell(cell) : "Range details");
  const entries = Object.entries(cell ? listProperties(cell) : {})
    .flatMap(([name, value]) => [createElement("dt", "", name), createElement("dd", "", value)]);
  updateContent("key-subject", setAttributes(title, identity));
  updateContent("key-properties", ...(cell ? [setAttributes(createElement("dl", "", ...entries), identity)] : []));
}

/** @param {Cell} cell @returns {HTMLElement} */
function createRangeButton(cell) {
  return setAttributes(createElement("button", "link", String(cell.range)), { "aria-label": describeCell(cell) });
}

/** @type {Column<Cell>[]} */
const columns = [
  { title: "Range", className: "labelled", renderCell: createRangeButton },
  { title: "Req/s", className: "number labelled", renderCell: (cell) => formatLoad(cell) },
  { title: "Hot", className: "number labelled", renderCell: (cell) => formatRangeSize(cell.hot_bytes, cell.is_hot_estimated) },
  { title: "Cold", className: "number optional", renderCell: (cell) => formatRangeSize(cell.cold_bytes, cell.is_cold_estimated) },
  { title: "Leader", className: "number labelled", renderCell: (cell) => String(cell.leader || "none") },
  { title: "From", className: "elastic", renderCell: (cell) => createElement("span", "key", cell.start) },
];

/** @param {Status} status @returns {void} */
export function renderBusiestRanges(status) {
  renderTable("busiest", columns, status.busiest_ranges, (cell) => cell.range);
}
