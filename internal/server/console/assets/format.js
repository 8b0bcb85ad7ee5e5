const roundedFormat = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 3 });
// Latencies are interpolated within histogram buckets, so more digits would mean nothing.
const latencyFormat = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 2 });
const compactFormat = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
const integerFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const timeFormat = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const byteUnits = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];

/** @param {number} count @returns {string} */
export const formatInteger = (count) => integerFormat.format(count);

/** @param {number} count @param {string} noun @returns {string} */
export const formatCount = (count, noun) => `${formatInteger(count)} ${noun}${count === 1 ? "" : "s"}`;

/** @param {number} rate @returns {string} */
export const formatRate = (rate) => compactFormat.format(Math.round(rate * 100) / 100);

/** @param {{load: number, unknown_load_count?: number}} subject a node, or a cell of the key map @param {string} [unit] @returns {string} */
export function formatLoad({ load, unknown_load_count: unknownCount }, unit = "") {
  if (!unknownCount) return formatRate(load) + unit;
  return load > 0 ? `≥ ${formatRate(load)}${unit}` : "unknown";
}

/** @param {number} share a fraction of 1 @returns {string} */
export const formatShare = (share) => `${roundedFormat.format(Math.round(share * 10000) / 100)}%`;

/** @param {number} dollars @returns {string} */
export const formatDollars = (dollars) => `$${dollars < 100 ? dollars.toFixed(2) : formatInteger(dollars)}`;

/** @param {number} milliseconds Unix time @returns {string} */
export const formatTime = (milliseconds) => timeFormat.format(milliseconds);

/** @param {number | undefined} seconds @returns {string} */
export function formatLatency(seconds) {
  if (seconds === undefined) return "–";
  return seconds < 1 ? `${latencyFormat.format(seconds * 1000)} ms` : `${latencyFormat.format(seconds)} s`;
}

/** @param {number} seconds @returns {string} */
export function formatDuration(seconds) {
  if (seconds < 120) return `${formatInteger(seconds)} s`;
  if (seconds < 2 * 3600) return `${formatInteger(seconds / 60)} min`;
  return seconds < 48 * 3600 ? `${formatInteger(seconds / 3600)} h` : `${formatInteger(seconds / 86400)} days`;
}

/** @param {number} byteCount @returns {string} */
export function formatSize(byteCount) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), byteUnits.length - 1);
  return `${roundedFormat.format(byteCount / 1024 ** exponent)} ${byteUnits[exponent]}`;
}
