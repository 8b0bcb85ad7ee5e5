/** @import { Cell, Status } from "./types.js" */
import { createElement, createShape, getElement } from "./dom.js";
import { formatCount, formatInteger, formatRate, formatSize } from "./format.js";

/**
 * One row of bars. Values are per range. The solid bar is drawn over the faint one, which is never lower.
 * @typedef {object} Lane
 * @property {string} title
 * @property {string} note
 * @property {string} color
 * @property {number} [maxFaintRatio] bounds the lane's scale, as a multiple of the highest solid bar
 * @property {(value: number) => string} formatValue
 * @property {(cell: Cell) => number} getFaint
 * @property {(cell: Cell) => number} getSolid
 */

/** @type {Lane[]} */
const lanes = [
  {
    title: "Load", note: "light: busiest range", color: "write", maxFaintRatio: 1.5, formatValue: (rate) => `${formatRate(rate)}/s`,
    getFaint: (cell) => cell.max_load, getSolid: (cell) => cell.load / cell.range_count,
  },
  {
    title: "Hot bytes", note: "light: uploaded", color: "hot", formatValue: formatSize,
    getFaint: (cell) => cell.hot_bytes / cell.range_count, getSolid: (cell) => cell.pending_bytes / cell.range_count,
  },
  { title: "Cold bytes", note: "", color: "cold", formatValue: formatSize, getFaint: () => 0, getSolid: (cell) => cell.cold_bytes / cell.range_count },
];

const laneHeight = 46;
const laneGap = 9;
const labelWidth = 128;
const axisHeight = 14;
const keyLabelWidth = 230;
const maxKeyLabelLength = 24;

/** @param {Cell} cell @returns {void} */
function renderDetail(cell) {
  const subject = cell.range_count === 1 ? `Range ${cell.range}` : formatCount(cell.range_count, "range");
  const facts = [`${formatRate(cell.load)} requests/s`, `${formatSize(cell.hot_bytes)} hot`, `${formatSize(cell.pending_bytes)} not uploaded`, `${formatSize(cell.cold_bytes)} cold`];
  if (cell.range_count === 1) facts.push(`on nodes ${cell.replicas.join(", ")}`, cell.leader ? `leader ${cell.leader}` : "no leader");
  else if (cell.leaderless_count > 0) facts.push(`${cell.leaderless_count} without a leader`);
  getElement("key-detail").replaceChildren(`${subject} from `, createElement("span", "key", cell.start), " to ", createElement("span", "key", cell.end), `: ${facts.join(" · ")}`);
}

/** @param {Lane} lane @param {number} top @param {Cell[]} cells @param {number} cellWidth @returns {SVGElement[]} */
function createLane(lane, top, cells, cellWidth) {
  const maximum = Math.max(0, ...cells.map(lane.getFaint), ...cells.map(lane.getSolid));
  // A hot spot's bar is clipped, so that it does not flatten all the others.
  const ceiling = lane.maxFaintRatio ? Math.min(maximum, lane.maxFaintRatio * Math.max(0, ...cells.map(lane.getSolid))) : maximum;
  const bottom = top + laneHeight;
  const barWidth = cellWidth > 3 ? cellWidth - 1 : cellWidth;
  /** @param {string} className @param {(cell: Cell) => number} getValue @returns {SVGElement} */
  const createBars = (className, getValue) => {
    const bars = cells.map((cell, index) => {
      const barHeight = getValue(cell) > 0 ? Math.max(laneHeight * Math.min(getValue(cell) / ceiling, 1), 1) : 0;
      return `M${labelWidth + index * cellWidth},${bottom}v${-barHeight}h${barWidth}V${bottom}Z`;
    });
    return createShape("path", { class: `${className} ${lane.color}`, d: bars.join("") });
  };
  return [
    createShape("text", { class: "title", x: 0, y: top + 13 }, lane.title),
    createShape("text", { x: 0, y: top + 28 }, `up to ${lane.formatValue(maximum)}`),
    createShape("text", { x: 0, y: top + 42 }, lane.note),
    createShape("line", { class: "gridline", x1: labelWidth, x2: labelWidth + cells.length * cellWidth, y1: bottom, y2: bottom }),
    createBars("bar faint", lane.getFaint),
    createBars("bar", lane.getSolid),
  ];
}

/** @param {Status} status @param {(cell: Cell) => void} zoomToCell @returns {void} */
export function renderKeyMap(status, zoomToCell) {
  const container = getElement("key-map");
  const { cells, first_index: firstIndex, range_count: rangeCount } = status.key_map;
  const isZoomed = rangeCount < status.range_count;
  const isGrouped = cells.length < rangeCount;
  const extent = isZoomed ? `ranges ${formatInteger(firstIndex + 1)} to ${formatInteger(firstIndex + rangeCount)} of ${formatInteger(status.range_count)}` : formatCount(rangeCount, "range");
  getElement("key-window").textContent = `${extent} in key order; bars are per range`;
  getElement("key-reset").hidden = !isZoomed;

  const [width, lanesHeight] = [container.clientWidth, lanes.length * (laneHeight + laneGap)];
  const cellWidth = Math.max(width - labelWidth, 1) / Math.max(cells.length, 1);
  const svg = createShape("svg", { width, height: lanesHeight + axisHeight, role: "img", "aria-label": "Load, hot bytes and cold bytes by key" });
  lanes.forEach((lane, index) => svg.append(...createLane(lane, index * (laneHeight + laneGap), cells, cellWidth)));
  const labelStep = Math.ceil(keyLabelWidth / cellWidth);
  cells.forEach((cell, index) => {
    const x = labelWidth + index * cellWidth;
    const classNames = ["cell", cell.range_count > 1 && "zoomable", cell.has_key && "match", cell.leaderless_count > 0 && "leaderless"];
    const target = createShape("rect", { class: classNames.filter(Boolean).join(" "), x, width: cellWidth, height: lanesHeight - laneGap });
    target.addEventListener("pointerenter", () => renderDetail(cell));
    if (cell.range_count > 1) target.addEventListener("click", () => zoomToCell(cell));
    svg.append(target);
    if (index % labelStep === 0 && x + keyLabelWidth / 2 < width) {
      svg.append(createShape("text", { class: "key", x, y: lanesHeight + axisHeight - 6 }, cell.start.length > maxKeyLabelLength ? `${cell.start.slice(0, maxKeyLabelLength)}…` : cell.start));
    }
  });
  container.replaceChildren(svg);

  const match = cells.find((cell) => cell.has_key);
  if (match) renderDetail(match);
  else getElement("key-detail").textContent = isGrouped ? "Point at a column for its keys and sizes. Click it to see its ranges." : "Point at a range for its keys, sizes and nodes.";
}
