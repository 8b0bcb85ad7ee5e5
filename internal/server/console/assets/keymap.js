/** @import { Cell } from "./types.js" */
import { createShape, getElement } from "./dom.js";
import { formatRate, formatSize } from "./format.js";
import { updateContent } from "./patch.js";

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

const laneHeight = 42;
const titleHeight = 24;
const axisHeight = 22;
const minKeyLabelWidth = 160;
const keyLabelGap = 16;
const keyCharacterWidth = 7.3;

/** @param {Lane} lane @param {number} top @param {Cell[]} cells @param {number} cellWidth @returns {SVGElement[]} */
function createLane(lane, top, cells, cellWidth) {
  const maximum = Math.max(0, ...cells.map(lane.getFaint), ...cells.map(lane.getSolid));
  // A hot spot's bar is clipped, so that it does not flatten all the others.
  const ceiling = lane.maxFaintRatio ? Math.min(maximum, lane.maxFaintRatio * Math.max(0, ...cells.map(lane.getSolid))) : maximum;
  const bottom = top + titleHeight + laneHeight;
  const barWidth = cellWidth > 3 ? cellWidth - 1 : cellWidth;
  /** @param {string} className @param {(cell: Cell) => number} getValue @returns {SVGElement} */
  const createBars = (className, getValue) => {
    const bars = cells.map((cell, index) => {
      const barHeight = getValue(cell) > 0 ? Math.max(laneHeight * Math.min(getValue(cell) / ceiling, 1), 1) : 0;
      return `M${index * cellWidth},${bottom}v${-barHeight}h${barWidth}V${bottom}Z`;
    });
    return createShape("path", { class: `${className} ${lane.color}`, d: bars.join("") });
  };
  const note = cells.some((cell) => lane.getFaint(cell) > lane.getSolid(cell)) ? ` · ${lane.note}` : "";
  const scale = createShape("tspan", { dx: 8 }, `up to ${lane.formatValue(maximum)}${note}`);
  return [
    createShape("rect", { class: "lane-heading", y: top + 1, width: "100%", height: titleHeight - 2 }),
    createShape("text", { y: top + titleHeight - 6 }, createShape("tspan", { class: "title" }, lane.title), scale),
    createShape("line", { class: "gridline", x2: cells.length * cellWidth, y1: bottom, y2: bottom }),
    createBars("bar faint", lane.getFaint),
    createBars("bar", lane.getSolid),
  ];
}

/** Omits the middle of a longer key. @param {string} key @param {number} maxLength @returns {string} */
function abbreviateKey(key, maxLength) {
  const [characters, partLength] = [[...key], Math.max(Math.floor((maxLength - 1) / 2), 1)];
  if (characters.length <= maxLength) return key;
  return characters.toSpliced(partLength, characters.length - 2 * partLength, "…").join("");
}

/** @param {Cell[]} cells @param {number} top @param {number} cellWidth @returns {SVGElement[]} */
function createAxis(cells, top, cellWidth) {
  const step = Math.max(Math.round(minKeyLabelWidth / cellWidth), 1);
  const maxLength = Math.floor((step * cellWidth - keyLabelGap) / keyCharacterWidth);
  return cells.flatMap((cell, index) => {
    if (index % step !== 0 || index + step > cells.length) return [];
    const x = index * cellWidth + 0.5;
    return [
      createShape("line", { class: "tick", x1: x, x2: x, y1: top, y2: top + axisHeight - 4 }),
      createShape("text", { class: "key", x: x + 4, y: top + axisHeight - 6 }, abbreviateKey(cell.start, maxLength)),
    ];
  });
}

/** @param {Cell[]} cells @param {number} selectedIndex @returns {void} */
export function renderKeyMap(cells, selectedIndex) {
  const [width, lanesHeight] = [getElement("key-map").clientWidth, lanes.length * (titleHeight + laneHeight)];
  const cellWidth = Math.max(width, 1) / Math.max(cells.length, 1);
  const columns = cells.map((cell, index) => {
    const bounds = { x: index * cellWidth, y: titleHeight, width: cellWidth, height: lanesHeight - titleHeight };
    const column = createShape("rect", { class: "cell", ...bounds });
    column.classList.toggle("zoomable", cell.range_count > 1);
    column.classList.toggle("selected", index === selectedIndex);
    column.classList.toggle("leaderless", cell.leaderless_count > 0);
    return column;
  });
  const bars = lanes.flatMap((lane, index) => createLane(lane, index * (titleHeight + laneHeight), cells, cellWidth));
  const shapes = [...columns, ...bars, ...createAxis(cells, lanesHeight, cellWidth)];
  updateContent("key-map", createShape("svg", { width, height: lanesHeight + axisHeight }, ...shapes));
}
