/** @import { Status } from "./types.js" */
/** @import { Chart } from "./chart.js" */
import { renderChanges } from "./changes.js";
import { renderChart } from "./chart.js";
import { getElement, getInput } from "./dom.js";
import { formatLatency, formatRate, formatShare, formatTime } from "./format.js";
import { renderKeyMap } from "./keymap.js";
import { renderNodes } from "./nodes.js";
import { renderHealth, renderSummary } from "./summary.js";

const pollMilliseconds = 5000;
const requestTimeoutMilliseconds = 20_000;

/** @type {Chart[]} */
const charts = [
  { id: "request-chart", formatValue: formatRate, series: [
    { label: "write", className: "write", getValue: (point) => point.request_rates.write },
    { label: "hot get", className: "hot", getValue: (point) => point.request_rates.hot_get },
    { label: "cold get", className: "cold", getValue: (point) => point.request_rates.cold_get },
    { label: "scan", className: "scan", getValue: (point) => point.request_rates.scan },
    { label: "refused", className: "critical", getValue: (point) => point.failure_rate },
  ] },
  { id: "hot-chart", formatValue: formatLatency, series: [
    { label: "write p99", className: "write", getValue: (point) => point.p99.write },
    { label: "p50", className: "write dashed", getValue: (point) => point.p50.write },
    { label: "get p99", className: "hot", getValue: (point) => point.p99.hot_get },
    { label: "p50", className: "hot dashed", getValue: (point) => point.p50.hot_get },
  ] },
  { id: "cold-chart", formatValue: formatLatency, series: [
    { label: "get p99", className: "cold", getValue: (point) => point.p99.cold_get },
    { label: "p50", className: "cold dashed", getValue: (point) => point.p50.cold_get },
    { label: "any scan p99", className: "scan", getValue: (point) => point.p99.scan },
  ] },
  { id: "backlog-chart", formatValue: formatShare, series: [{ label: "fullest node", className: "hot", getValue: (point) => point.backlog_share }] },
  { id: "object-chart", formatValue: formatRate, series: [
    { label: "GET", className: "cold", getValue: (point) => point.object_rates.get },
    { label: "PUT", className: "write", getValue: (point) => point.object_rates.put },
    { label: "HEAD, LIST, DELETE", className: "scan", getValue: ({ object_rates: rates }) => rates.head + rates.list + rates.delete },
  ] },
];

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
/** @type {Status | undefined} */
let status;
let keyMapQuery = new URLSearchParams();
let latestRequestNumber = 0;
let pollTimer = 0;

/** @returns {void} */
function renderPage() {
  if (!status) return;
  main.hidden = false;
  getElement("cluster").textContent = `cluster ${status.cluster_id} · ${formatTime(status.time)}`;
  renderSummary(status);
  renderNodes(status);
  renderChanges(status);
  renderDrawings();
}

/** Draws what depends on the window's width. @returns {void} */
function renderDrawings() {
  if (!status) return;
  for (const chart of charts) renderChart(chart, status);
  renderKeyMap(status, (cell) => selectKeyWindow({ range: String(cell.range), count: String(cell.range_count) }));
}

/** @param {Record<string, string>} parameters @returns {void} */
function selectKeyWindow(parameters) {
  getInput("key-search").value = parameters.key ?? "";
  keyMapQuery = new URLSearchParams(parameters);
  refreshPage();
}

/** @returns {Promise<Status>} */
async function fetchStatus() {
  const response = await fetch(`status.json?${keyMapQuery}`, { signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/** A hidden tab does not poll, so a forgotten one costs the cluster nothing. @returns {Promise<void>} */
async function refreshPage() {
  clearTimeout(pollTimer);
  if (document.hidden) return;
  const requestNumber = ++latestRequestNumber;
  const result = await fetchStatus().catch((/** @type {Error} */ error) => error);
  if (requestNumber !== latestRequestNumber) return;
  pollTimer = window.setTimeout(refreshPage, pollMilliseconds);
  getElement("error").hidden = !main.classList.toggle("stale", result instanceof Error);
  if (result instanceof Error) {
    getElement("error").textContent = `No status from this node: ${result.message}`;
    renderHealth("unknown", "notice");
  } else {
    status = result;
    renderPage();
  }
}

getElement("key-search").addEventListener("input", () => selectKeyWindow({ key: getInput("key-search").value }));
getElement("key-reset").addEventListener("click", () => selectKeyWindow({}));
getElement("node-filter").addEventListener("input", () => status && renderNodes(status));
getElement("change-filter").addEventListener("input", () => status && renderChanges(status));
window.addEventListener("resize", renderDrawings);
document.addEventListener("visibilitychange", refreshPage);
refreshPage();
