/** @import { Member, Status } from "./types.js" */
/** @import { Column } from "./table.js" */
import { addClickListener, createElement, getElement, getInput, setAttributes } from "./dom.js";
import { formatInteger, formatLoad, formatShare, formatSize } from "./format.js";
import { updateContent } from "./patch.js";
import { renderTable } from "./table.js";

/** @typedef {Column<Member> & {getSortKey: (node: Member) => number | string}} NodeColumn */

// The grid gives an overview of a cluster whose table does not fit its panel.
const minGridNodeCount = 10;
const meterWarningShare = 0.8;

/** @param {Member} node @returns {string} */
function getColor(node) {
  if (node.health === "up") return node.state === "active" ? "ok" : "notice";
  return node.health === "down" ? "critical" : "warning";
}

/** @param {Member} node @returns {string} */
function describeHealth(node) {
  return node.state === "active" ? node.health : `${node.health}, ${node.state}`;
}

/** @param {Member} node @returns {HTMLElement} */
function createHealth(node) {
  const health = createElement("span", "", createElement("span", `badge ${getColor(node)}`, describeHealth(node)));
  const evidence = node.degradation?.replace(`${node.health}: `, "");
  if (evidence) health.append(createElement("small", "evidence", evidence));
  return health;
}

/** @param {number} byteCount @param {number} limit @param {string} color @returns {HTMLElement | string} */
function createMeter(byteCount, limit, color) {
  if (limit === 0) return "–";
  const fill = createElement("i", byteCount / limit > meterWarningShare ? "critical" : color);
  fill.style.width = `${(100 * byteCount) / limit}%`;
  const meter = createElement("span", "", createElement("span", "meter", fill), formatSize(byteCount));
  meter.title = `${formatShare(byteCount / limit)} of ${formatSize(limit)}`;
  return meter;
}

/** @param {string} title @param {(node: Member) => number} getValue @param {(value: number, node: Member) => string} formatValue @returns {NodeColumn} */
function createNumberColumn(title, getValue, formatValue) {
  const renderCell = (/** @type {Member} */ node) => (node.health === "down" ? "–" : formatValue(getValue(node), node));
  return { title, className: "number labelled", renderCell, getSortKey: getValue };
}

/** @type {NodeColumn[]} */
const columns = [
  { title: "ID", className: "identifier", renderCell: (node) => String(node.id), getSortKey: (node) => node.id },
  { title: "Address", className: "wrapping", renderCell: (node) => node.address, getSortKey: (node) => node.address },
  { title: "Zone", className: "wrapping", renderCell: (node) => node.zone, getSortKey: (node) => node.zone },
  {
    title: "Health", className: "line-end", renderCell: createHealth,
    getSortKey: (node) => ["critical", "warning", "notice", "ok"].indexOf(getColor(node)),
  },
  createNumberColumn("Replicas", (node) => node.replicas, formatInteger),
  createNumberColumn("Leaders", (node) => node.leaders, formatInteger),
  createNumberColumn("Req/s", (node) => node.load, (_, node) => formatLoad(node)),
  {
    title: "Disk", className: "labelled", getSortKey: (node) => node.disk_bytes / (node.disk_limit || 1),
    renderCell: (node) => createMeter(node.disk_bytes, node.disk_limit, "notice"),
  },
  {
    title: "Backlog", className: "labelled", getSortKey: (node) => node.backlog_bytes / (node.backlog_limit || 1),
    renderCell: (node) => createMeter(node.backlog_bytes, node.backlog_limit, "hot"),
  },
];

const order = { columnIndex: columns.findIndex((column) => column.title === "Health"), isDescending: false };

/** @param {Member} a @param {Member} b @returns {number} */
function compareNodes(a, b) {
  const [left, right] = (order.isDescending ? [b, a] : [a, b]).map(columns[order.columnIndex].getSortKey);
  return Number(left > right) - Number(left < right);
}

/** @param {Member} node @param {string} filter a number matches only the ID @returns {boolean} */
function matchesFilter(node, filter) {
  return /^\d+$/.test(filter) ? node.id === Number(filter) : `${node.address} ${node.zone} ${describeHealth(node)}`.toLowerCase().includes(filter.toLowerCase());
}

/** @param {Status} status @returns {void} */
function renderGrid(status) {
  const maxLoad = Math.max(1, ...status.nodes.map((node) => node.load));
  getElement("node-grid").hidden = status.nodes.length < minGridNodeCount;
  updateContent("node-grid", ...status.nodes.map((node) => {
    const square = createElement("i", getColor(node));
    square.title = `Node ${node.id}, ${node.address}: ${describeHealth(node)}, ${formatLoad(node)} requests/s`;
    if (getColor(node) === "ok") square.style.opacity = String(0.25 + (0.75 * node.load) / maxLoad);
    return setAttributes(square, { "data-id": node.id });
  }));
}

/** @param {Status} status @returns {void} */
export function renderNodes(status) {
  const filter = getInput("node-filter").value.trim();
  const nodes = status.nodes.filter((node) => matchesFilter(node, filter)).sort(compareNodes);
  updateContent("node-count", filter ? `${nodes.length} of ${status.nodes.length}` : String(nodes.length));
  renderGrid(status);
  const sortableColumns = columns.map((column, columnIndex) => {
    const heading = createElement("th", column.className ?? "", createElement("button", "", column.title));
    if (columnIndex === order.columnIndex) heading.ariaSort = order.isDescending ? "descending" : "ascending";
    return { ...column, heading: setAttributes(heading, { "data-id": columnIndex }) };
  });
  renderTable("nodes", sortableColumns, nodes, (node) => node.id);
}

/** @param {() => void} onChange is called when the order or the filter has changed @returns {void} */
export function addNodeListeners(onChange) {
  getElement("node-filter").addEventListener("input", onChange);
  addClickListener("node-grid", "i", (nodeID) => {
    getInput("node-filter").value = nodeID;
    onChange();
  });
  addClickListener("nodes", "th button", (id) => {
    const columnIndex = Number(id);
    Object.assign(order, { columnIndex, isDescending: order.columnIndex !== columnIndex || !order.isDescending });
    onChange();
  });
}
