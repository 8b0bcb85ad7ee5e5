/** @import { Cost, Status } from "./types.js" */
import { createElement, getElement, renderTable } from "./dom.js";
import { formatCount, formatDollars, formatDuration, formatInteger, formatLatency, formatRate, formatSize } from "./format.js";

const healthColors = { ok: "ok", degraded: "warning", unavailable: "critical" };

/** @param {number[]} values @returns {number} */
const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);

/** @param {string} label @param {string} color @returns {void} */
export function renderHealth(label, color) {
  Object.assign(getElement("health"), { textContent: label, className: `badge ${color}` });
  document.title = `tierkv: ${label}`;
}

/** @param {Status} status @returns {string} */
function describeRefusal(status) {
  if (status.refusing_node === 0) return "no refusal expected";
  const seconds = status.seconds_until_writes_refused;
  return seconds === 0 ? `node ${status.refusing_node} refuses writes` : `at this rate, full in ${formatDuration(seconds)}`;
}

/** @param {string} title @param {string} value @param {string} note @param {string} [color] @returns {HTMLElement} */
function createTile(title, value, note, color = "") {
  return createElement("div", `tile ${color}`, createElement("small", "", title), createElement("strong", "", value), createElement("small", "", note));
}

/** @param {Status} status @returns {void} */
export function renderSummary(status) {
  renderHealth(status.health, healthColors[status.health]);
  getElement("problems").replaceChildren(...status.problems.map((problem) => {
    const action = problem.action.split("`").map((text, index) => (index % 2 ? createElement("code", "", text) : text));
    return createElement("p", `problem ${problem.severity}`, createElement("strong", "", problem.summary), ...action);
  }));

  const latest = status.history.at(-1);
  const liveCount = status.nodes.filter((node) => node.health !== "down").length;
  const backlogProblem = status.problems.find((problem) => problem.code === "disk_limit" || problem.code === "backlog_growing");
  const monthlyDollars = sumValues(status.costs.map((cost) => cost.monthly_dollars));
  getElement("tiles").replaceChildren(
    createTile("Requests per second", latest ? formatInteger(sumValues(Object.values(latest.request_rates))) : "–", `write p99 ${formatLatency(latest?.p99.write)}`),
    createTile("Nodes up", `${liveCount} of ${status.nodes.length}`, `${formatCount(status.range_count, "range")}, ${status.replicas} replicas each`, liveCount < status.nodes.length ? "critical" : ""),
    createTile("Hot data", formatSize(status.hot_bytes), "on disk, counting one replica"),
    createTile("Cold data", formatSize(status.cold_bytes), "once, in the bucket"),
    createTile("Upload backlog", formatSize(status.pending_bytes), describeRefusal(status), backlogProblem?.severity),
    createTile("Bucket cost", formatDollars(monthlyDollars), "a month, at the recent rates"),
  );

  /** @param {Cost} cost @returns {string} */
  const formatUsage = (cost) => (cost.rate === undefined ? formatSize(cost.stored_bytes) : `${formatRate(cost.rate)}/s`);
  const rows = [...status.costs.map((cost) => [cost.item, formatUsage(cost), formatDollars(cost.monthly_dollars)]), ["Total", "", formatDollars(monthlyDollars)]];
  const titles = ["Item", `Last ${formatDuration(status.history.length * status.interval_seconds)}`, "A month"];
  renderTable("costs", titles.map((title, index) => ({ title, className: index ? "number" : "", renderCell: (/** @type {string[]} */ row) => row[index] })), rows);
}
