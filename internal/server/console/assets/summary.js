/** @import { Cost, Problem, Status } from "./types.js" */
import { createElement, getElement, setAttributes } from "./dom.js";
import { formatCount, formatDollars, formatDuration, formatInteger, formatLatency, formatRate, formatSize } from "./format.js";
import { updateContent } from "./patch.js";
import { renderTable } from "./table.js";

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
  if (status.is_refusal_unknown) return "time until full unknown";
  if (status.refusing_node === 0) return "no refusal expected";
  const seconds = status.seconds_until_writes_refused;
  return seconds === 0 ? `node ${status.refusing_node} refuses writes` : `at this rate, full in ${formatDuration(seconds)}`;
}

/** @param {string} title @param {string} value @param {string} note @param {string} [color] @returns {HTMLElement} */
function createTile(title, value, note, color = "") {
  return createElement("div", `tile ${color}`, createElement("small", "", title), createElement("strong", "", value), createElement("small", "", note));
}

/** @param {Problem} problem @returns {HTMLElement} */
function createProblem(problem) {
  const action = problem.action.split("`").map((text, index) => (index % 2 ? createElement("code", "", text) : text));
  const banner = createElement("p", `problem ${problem.severity}`, createElement("strong", "", problem.summary), " ");
  banner.append(createElement("span", "", ...action));
  if (problem.cause) banner.append(createElement("samp", "", problem.cause));
  return setAttributes(banner, { "data-id": problem.code });
}

/** @param {string} value @param {boolean} isPartial @returns {string} */
const markLowerBound = (value, isPartial) => (isPartial ? `≥ ${value}` : value);

/** @param {Status} status @param {...string} codes @returns {string | undefined} */
function findSeverity(status, ...codes) {
  return status.problems.find((problem) => codes.includes(problem.code))?.severity;
}

/** @param {Status} status @returns {string} */
function formatTotalCost({ costs, is_cost_partial: isPartial }) {
  return markLowerBound(formatDollars(sumValues(costs.map((cost) => cost.monthly_dollars))), isPartial);
}

/** @param {Status} status @returns {HTMLElement} */
function createRequestTile(status) {
  const latest = status.history.at(-1);
  const rate = latest ? formatInteger(sumValues(Object.values(latest.request_rates))) : "–";
  const missingCount = latest?.missing_node_count ?? 0;
  const note = missingCount > 0
    ? `partial: ${formatCount(missingCount, "node")} missing`
    : `write p99 ${formatLatency(latest?.p99.write)}`;
  return createTile("Requests/s", markLowerBound(rate, missingCount > 0), note);
}

/** @param {Status} status @returns {HTMLElement} */
function createNodeTile({ nodes }) {
  const liveNodes = nodes.filter((node) => node.health !== "down");
  const downCount = nodes.length - liveNodes.length;
  const impairedCount = liveNodes.filter((node) => node.health !== "up" && node.health !== "stopping").length;
  const notes = [downCount && `${downCount} down`, impairedCount && `${impairedCount} impaired`].filter(Boolean);
  const value = `${liveNodes.length} of ${nodes.length}`;
  if (notes.length === 0) return createTile("Nodes up", value, "none impaired");
  return createTile("Nodes up", value, notes.join(", "), downCount > 0 ? "critical" : "warning");
}

/** @param {Status} status @returns {HTMLElement} */
function createRangeTile(status) {
  const value = markLowerBound(formatInteger(status.range_count), !status.has_all_ranges);
  const note = status.leaderless_range_count > 0
    ? `${formatInteger(status.leaderless_range_count)} without a leader`
    : `replication factor ${status.replicas}`;
  return createTile("Ranges", value, note, findSeverity(status, "ranges_unavailable", "ranges_missing"));
}

/** @param {Status} status @returns {HTMLElement} */
function createRecoveryTile(status) {
  const point = status.recovery_point;
  if (!point) return createTile("Recovery point", "none", "awaits a collection cycle");
  const age = `${formatDuration(point.age_seconds)} old`;
  if (point.loss_seconds === undefined) return createTile("Recovery point", age, "lacks some ranges", "warning");
  const note = `lacks writes${status.pending_bytes > 0 ? "" : ", if any,"} of the last ${formatDuration(Math.max(point.loss_seconds, 1))}`;
  return createTile("Recovery point", age, note, findSeverity(status, "recovery_point_stale"));
}

/** @param {Status} status @returns {void} */
function renderCosts(status) {
  /** @param {Cost} cost @returns {string} */
  const formatUsage = (cost) => (cost.rate === undefined ? formatSize(cost.stored_bytes) : `${formatRate(cost.rate)}/s`);
  const rows = status.costs.map((cost) => [cost.item, formatUsage(cost), formatDollars(cost.monthly_dollars)]);
  renderTable("costs", [
    { title: "Item", renderCell: (row) => row[0] },
    { title: `Mean of ${formatDuration(status.cost_seconds)}`, className: "number", renderCell: (row) => row[1] },
    { title: "A month", className: "number", renderCell: (row) => row[2] },
  ], [...rows, ["Total", "", formatTotalCost(status)]], (row) => row[0]);
  const omittedSeconds = status.history.length * status.interval_seconds - status.cost_seconds;
  const omission = omittedSeconds > 0 ? `Leaves out ${formatDuration(omittedSeconds)} of partial data.` : "";
  updateContent("cost-note", status.is_cost_partial ? "Partial: the usage of some nodes is missing." : omission);
}

/** @param {Status} status @returns {void} */
export function renderSummary(status) {
  renderHealth(status.health_label, healthColors[status.health]);
  updateContent("problems", ...status.problems.map(createProblem));
  const formatTotal = (/** @type {number} */ size) => markLowerBound(formatSize(size), !status.has_all_ranges);
  const backlogSeverity = findSeverity(status, "disk_limit", "backlog_growing");
  const costNote = `a month, ${status.is_cost_partial ? "partial" : "estimated"}`;
  updateContent(
    "tiles",
    createRequestTile(status),
    createNodeTile(status),
    createRangeTile(status),
    createTile("Hot data", formatTotal(status.hot_bytes), "on disk, one replica"),
    createTile("Cold data", formatTotal(status.cold_bytes), "once, in the bucket"),
    createTile("Upload backlog", formatTotal(status.pending_bytes), describeRefusal(status), backlogSeverity),
    createRecoveryTile(status),
    createTile("Bucket cost", formatTotalCost(status), costNote),
  );
  renderCosts(status);
}
