/** @import { Status } from "./types.js" */
/** @import { Chart } from "./chart.js" */
import { renderChanges } from "./changes.js";
import { renderChart } from "./chart.js";
import { getElement } from "./dom.js";
import { formatLatency, formatRate, formatShare, formatTime } from "./format.js";
import { renderKeySpace } from "./keyspace.js";
import { addNodeListeners, renderNodes } from "./nodes.js";
import { getTextSelection, updateContent } from "./patch.js";
import { renderHealth, renderSummary } from "./summary.js";
import { encodeView, getViewParameter, saveView } from "./view.js";

const pollMilliseconds = 5000;
const debounceMilliseconds = 80;
// A refresh waits 2 s for a node that is down. A much slower one marks the page as stale, and continues.
const staleMilliseconds = 4000;
const requestTimeoutMilliseconds = 20_000;
// The narrow layout of style.css has fewer columns in the key map, so that each can be tapped.
const narrowLayout = matchMedia("(max-width: 640px)");
const narrowCellCount = 25;

/** @type {Chart[]} */
const charts = [
  { id: "request-chart", formatValue: formatRate, series: [
    { label: "write", className: "write", getValue: (point) => point.request_rates.write },
    { label: "hot get", className: "hot", getValue: (point) => point.request_rates.hot_get },
    { label: "cold get", className: "cold", getValue: (point) => point.request_rates.cold_get },
    { label: "scan", className: "scan", getValue: (point) => point.request_rates.scan },
    // A node cannot tell a retry from a new request, so this can be many times the request rate.
    { label: "failed attempts, with retries", className: "critical dashed", isClipped: true, getValue: (point) => point.failure_rate },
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
let latestRequestNumber = 0;
let pollTimer = 0;
let staleTimer = 0;

/** @returns {void} */
function renderPage() {
  if (!status) return;
  main.hidden = false;
  updateContent("cluster", "cluster ", status.cluster_id);
  updateContent("update-time", formatTime(status.time));
  renderSummary(status);
  renderNodes(status);
  renderChanges(status);
  renderDrawings();
}

/** Draws what depends on the window's width. @returns {void} */
function renderDrawings() {
  if (!status) return;
  for (const chart of charts) renderChart(chart, status);
  renderKeySpace(status);
}

/** An invalid query must not hide the cluster's status. @param {string} query @returns {Promise<Status>} */
async function fetchStatus(query) {
  const url = `status.json?${narrowLayout.matches ? `cells=${narrowCellCount}&` : ""}${query}`;
  const response = await fetch(url, { signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
  if (response.ok) return response.json();
  const isTooLong = response.status === 431;
  const message = isTooLong ? "the search is too long" : (await response.text()).trim() || `HTTP status ${response.status}`;
  if ((response.status === 400 || isTooLong) && query) return { ...(await fetchStatus("")), query_error: message };
  throw new Error(message);
}

/** @param {string} cause @returns {void} */
function renderError(cause) {
  main.classList.add("stale");
  getElement("error").hidden = false;
  updateContent("error-age", status ? `The data below is from ${formatTime(status.time)}.` : "");
  updateContent("error-cause", cause);
  renderHealth("unknown", "notice");
  if (status && status.searched_key !== getViewParameter("key")) {
    // The selection is the result of an earlier search.
    for (const cell of status.key_map.cells) cell.is_selected = false;
    renderKeySpace(status);
  }
}

/** A hidden tab does not poll, so a forgotten one costs the cluster nothing. @returns {Promise<void>} */
async function refreshPage() {
  clearTimeout(pollTimer);
  if (document.hidden) return;
  const requestNumber = ++latestRequestNumber;
  saveView();
  staleTimer ||= window.setTimeout(renderError, staleMilliseconds, `no response within ${staleMilliseconds / 1000} s`);
  const key = getViewParameter("key");
  const result = await fetchStatus(encodeView()).catch((/** @type {Error} */ error) => error);
  if (requestNumber !== latestRequestNumber) return;
  pollTimer = window.setTimeout(refreshPage, pollMilliseconds);
  clearTimeout(staleTimer);
  staleTimer = 0;
  if (result instanceof Error) {
    renderError(result.message);
  } else {
    main.classList.remove("stale");
    getElement("error").hidden = true;
    status = { ...result, searched_key: key };
    renderPage();
  }
}

window.addEventListener("viewchange", () => {
  // A response that is in flight belongs to the previous view.
  latestRequestNumber++;
  clearTimeout(pollTimer);
  pollTimer = window.setTimeout(refreshPage, debounceMilliseconds);
  if (status) renderKeySpace(status);
});
document.addEventListener("selectionchange", () => {
  const note = getElement("selection-note");
  const hadSelection = !note.hidden;
  note.hidden = !getTextSelection();
  if (hadSelection && note.hidden && getElement("error").hidden) renderPage();
});
narrowLayout.addEventListener("change", refreshPage);
addNodeListeners(() => status && renderNodes(status));
getElement("change-filter").addEventListener("input", () => status && renderChanges(status));
window.addEventListener("resize", renderDrawings);
document.addEventListener("visibilitychange", refreshPage);
refreshPage();
