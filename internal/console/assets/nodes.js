/** @import { Member, Status } from "./types.js" */
/** @import { Column } from "./dom.js" */
import { createElement, getElement, getInput, renderTable } from "./dom.js";
import { formatInteger, formatRate, formatShare, formatSize } from "./format.js";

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

/** @param {number} byteCount @param {number} limit @param {string} color @returns {HTMLElement | string} */
function createMeter(byteCount, limit, color) {
  if (limit === 0) return "–";
  const fill = createElement("i", byteCount / limit > meterWarningShare ? "critical" : color);
  fill.style.width = `${(100 * byteCount) / limit}%`;
  const meter = createElement("span", "", createElement("span", "meter", fill), formatSize(byteCount));
  meter.title = `${formatShare(byteCount / limit)} of ${formatSize(limit)}`;
  return meter;
}

/** @param {string} title @param {(node: Member) => number} getValue @param {(value: number) => string} formatValue @returns {NodeColumn} */
function createNumberColumn(title, getValue, formatValue) {
  return { title, className: "number", renderCell: (node) => (node.health === "down" ? "–" : formatValue(getValue(node))), getSortKey: getValue };
}

/** @type {NodeColumn[]} */
const columns = [
  { title: "ID", renderCell: (node) => String(node.id), getSortKey: (node) => node.id },
  { title: "Address", renderCell: (node) => node.address, getSortKey: (node) => node.address },
  { title: "Zone", renderCell: (node) => node.zone, getSortKey: (node) => node.zone },
  {
    title: "Health", renderCell: (node) => createElement("span", `badge ${getColor(node)}`, describeHealth(node)),
    getSortKey: (node) => ["critical", "warning", "notice", "ok"].indexOf(getColor(node)),
  },
  createNumberColumn("Replicas", (node) => node.replicas, formatInteger),
  createNumberColumn("Leaders", (node) => node.leaders, formatInteger),
  createNumberColumn("Req/s", (node) => node.load, formatRate),
  { title: "Disk", renderCell: (node) => createMeter(node.disk_bytes, node.disk_limit, "notice"), getSortKey: (node) => node.disk_bytes / (node.disk_limit || 1) },
  { title: "Backlog", renderCell: (node) => createMeter(node.backlog_bytes, node.backlog_limit, "hot"), getSortKey: (node) => node.backlog_bytes / (node.backlog_limit || 1) },
];

const order = { columnIndex: columns.findIndex((column) => column.title === "Health"), isDescending: false };

/** @param {Member} a @param {Member} b @returns {number} */
function compareNodes(a, b) {
  const [left, right] = (order.isDescending ? [b, a] : [a, b]).map(columns[order.columnIndex].getSortKey);
  return Number(left > right) - Number(left < right);
}

/** @param {Member} node @param {string} filter a number matches only the ID @returns {boolean} */
function matchesFilter(node, filter) {
  return /^\d+$/.test(filter) ? node.id === Number(filter) : `${node.address} ${node.zone} ${describeHealth(node)}`.includes(filter);
}

/** @param {Status} status @returns {void} */
function renderGrid(status) {
  const maxLoad = Math.max(1, ...status.nodes.map((node) => node.load));
  const grid = getElement("node-grid");
  grid.hidden = status.nodes.length < minGridNodeCount;
  grid.replaceChildren(...status.nodes.map((node) => {
    const square = createElement("i", getColor(node));
    square.title = `Node ${node.id}, ${node.address}: ${describeHealth(node)}, ${formatRate(node.load)} requests/s`;
    if (getColor(node) === "ok") square.style.opacity = String(0.25 + (0.75 * node.load) / maxLoad);
    square.addEventListener("click", () => {
      getInput("node-filter").value = String(node.id);
      renderNodes(status);
    });
    return square;
  }));
}

/** @param {Status} status @returns {void} */
export function renderNodes(status) {
  const filter = getInput("node-filter").value.trim();
  const nodes = status.nodes.filter((node) => matchesFilter(node, filter)).sort(compareNodes);
  getElement("node-count").textContent = filter ? `${nodes.length} of ${status.nodes.length}` : String(nodes.length);
  renderGrid(status);
  renderTable("nodes", columns.map((column, columnIndex) => {
    const button = createElement("button", "", column.title);
    button.addEventListener("click", () => {
      Object.assign(order, { columnIndex, isDescending: order.columnIndex !== columnIndex || !order.isDescending });
      renderNodes(status);
    });
    return { ...column, title: button };
  }), nodes);
  getElement("nodes").querySelectorAll("th")[order.columnIndex].ariaSort = order.isDescending ? "descending" : "ascending";
}
