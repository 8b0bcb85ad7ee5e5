/** @import { Point, Status } from "./types.js" */
import { createElement, createShape, getElement } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { updateContent } from "./patch.js";

/**
 * @typedef {object} Series
 * @property {string} label
 * @property {string} className a color, optionally followed by "dashed"
 * @property {(point: Point) => number | undefined} getValue
 * @property {boolean} [isClipped] drawn within the scale of the other series, unless those are all zero
 */

/** @typedef {{id: string, formatValue: (value: number) => string, series: Series[]}} Chart */

const height = 140;
const margin = { left: 50, right: 4, top: 6, bottom: 18 };
const minWindowMilliseconds = 60_000;

/** @type {Map<Chart, number>} the horizontal offset of the pointer, while it is over a chart */
const pointerOffsets = new Map();

/** @param {number} maximum @returns {number[]} round values from 0 to at least maximum */
function listTicks(maximum) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum / 4));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude * 4 >= maximum) ?? 10);
  return Array.from({ length: Math.ceil(maximum / step) + 1 }, (_, index) => index * step);
}

/**
 * Returns the runs of consecutive intervals that have a value, so that a line never bridges a gap.
 * @param {Status} status @param {Series} series @returns {{time: number, value: number}[][]}
 */
function listSegments(status, series) {
  /** @type {{time: number, value: number}[][]} */
  const segments = [];
  let previousTime = 0;
  for (const point of status.history) {
    const value = series.getValue(point);
    if (value === undefined) continue;
    if (point.time - previousTime > status.interval_seconds * 1000) segments.push([]);
    segments[segments.length - 1].push({ time: point.time, value });
    previousTime = point.time;
  }
  return segments;
}

/** @param {Chart} chart @param {Point | undefined} point @returns {HTMLElement[]} */
function createLegendItems(chart, point) {
  return chart.series.map((series) => {
    const value = point && series.getValue(point);
    return createElement("span", series.className, `${series.label} `, createElement("b", "", value === undefined ? "–" : chart.formatValue(value)));
  });
}

/** @param {Point[]} points @returns {HTMLElement[]} a legend item if any point lacks samples */
function createPartialItems(points) {
  const missingCount = Math.max(0, ...points.map((point) => point.missing_node_count ?? 0));
  const text = `partial: ${points.length > 1 ? "up to " : ""}${formatCount(missingCount, "node")} missing`;
  return missingCount > 0 ? [createElement("span", "partial", text)] : [];
}

/** @param {Chart} chart @param {Status} status @returns {void} */
export function renderChart(chart, status) {
  const container = getElement(chart.id);
  const { history } = status;
  const [width, bottom] = [container.clientWidth, height - margin.bottom];
  const endTime = history.at(-1)?.time ?? status.time;
  const startTime = Math.min(history.at(0)?.time ?? endTime, endTime - minWindowMilliseconds);
  const findMaximum = (/** @type {Series[]} */ list) => Math.max(0, ...list.flatMap((series) => history.map((point) => series.getValue(point) ?? 0)));
  const maximum = findMaximum(chart.series.filter((series) => !series.isClipped)) || findMaximum(chart.series);
  const ticks = maximum > 0 ? listTicks(maximum) : [0];
  const getX = (/** @type {number} */ time) => margin.left + ((width - margin.left - margin.right) * (time - startTime)) / (endTime - startTime);
  const getY = (/** @type {number} */ value) => bottom - (bottom - margin.top) * Math.min(value / (ticks.at(-1) || 1), 1);

  const svg = createShape("svg", { width, height, role: "img", "aria-label": chart.series.map((series) => series.label).join(", ") });
  const partialBands = history.filter((point) => point.missing_node_count).map(({ time }) => {
    const left = getX(Math.max(time - status.interval_seconds * 1000, startTime));
    return `M${left},${margin.top}H${getX(time)}V${bottom}H${left}Z`;
  });
  if (partialBands.length > 0) svg.append(createShape("path", { class: "partial", d: partialBands.join("") }));
  for (const tick of ticks) {
    svg.append(
      createShape("line", { class: "gridline", x1: margin.left, x2: width - margin.right, y1: getY(tick), y2: getY(tick) }),
      createShape("text", { x: margin.left - 6, y: getY(tick) + 4, "text-anchor": "end" }, chart.formatValue(tick)),
    );
  }
  ["start", "middle", "end"].forEach((anchor, index) => {
    const time = startTime + ((endTime - startTime) * index) / 2;
    svg.append(createShape("text", { x: getX(time), y: height - 3, "text-anchor": anchor }, formatTime(time)));
  });
  for (const series of chart.series.toReversed()) {
    // A series that is always zero would only cover the axis.
    for (const segment of history.some(series.getValue) ? listSegments(status, series) : []) {
      const path = `M${segment.map(({ time, value }) => `${getX(time)},${getY(value)}`).join("L")}h0`;
      svg.append(createShape("path", { class: `line ${series.className} ${segment.length === 1 ? "dot" : ""}`, d: path }));
      if (series === chart.series[0]) svg.append(createShape("path", { class: `area ${series.className}`, d: `${path}V${bottom}H${getX(segment[0].time)}Z` }));
    }
  }

  const pointerOffset = pointerOffsets.get(chart);
  const getDistance = (/** @type {Point} */ point) => Math.abs(getX(point.time) - (pointerOffset ?? 0));
  const [hovered] = pointerOffset === undefined ? [] : history.toSorted((a, b) => getDistance(a) - getDistance(b));
  if (hovered) {
    const x = getX(hovered.time);
    const position = x < width / 2 ? { x: x + 5, "text-anchor": "start" } : { x: x - 5, "text-anchor": "end" };
    svg.append(
      createShape("line", { class: "cursor", x1: x, x2: x, y1: margin.top, y2: bottom }),
      createShape("text", { class: "title", y: margin.top + 12, ...position }, formatTime(hovered.time)),
    );
  }
  const items = createLegendItems(chart, hovered ?? history.at(-1));
  const partialItems = createPartialItems(hovered?.missing_node_count ? [hovered] : history);
  updateContent(chart.id, svg, createElement("div", "legend", ...items, ...partialItems));
  container.onpointermove = (event) => {
    pointerOffsets.set(chart, event.clientX - container.getBoundingClientRect().left);
    renderChart(chart, status);
  };
  container.onpointerleave = () => {
    pointerOffsets.delete(chart);
    renderChart(chart, status);
  };
}
