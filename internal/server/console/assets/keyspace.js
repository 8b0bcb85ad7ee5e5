// The controls of the key space panel: search, zoom and selection, by pointer and by keyboard.

/** @import { Cell, Status } from "./types.js" */
import { addClickListener, getElement, getInput, setAttributes } from "./dom.js";
import { formatCount, formatInteger, formatLoad } from "./format.js";
import { renderKeyMap } from "./keymap.js";
import { updateContent } from "./patch.js";
import { describeCell, renderBusiestRanges, renderDetail } from "./ranges.js";
import { getViewParameter, pushKeyWindow, replaceKeyWindow, updateView } from "./view.js";

const zoomOutFactor = 8;
const pageStepCellCount = 10;

const map = getElement("key-map");
const search = getInput("key-search");
/** @type {Status} The controls are hidden until the first status arrives. */
let status;
/** The first range of the column that the pointer last entered, or 0. */
let hoveredRange = 0;

/** @returns {number} the index of the selected cell, or -1 */
function findSelectedIndex() {
  if (!getViewParameter("selected") && !getViewParameter("key")) return -1;
  const { cells } = status.key_map;
  // is_selected lags behind a keystroke by one request.
  const index = cells.findIndex((cell) => cell.range === Number(getViewParameter("selected")));
  return index >= 0 ? index : cells.findIndex((cell) => cell.is_selected);
}

/** @param {number} index is clamped to the window @returns {void} */
function selectCell(index) {
  const { cells } = status.key_map;
  const cell = cells.at(Math.max(Math.min(index, cells.length - 1), 0));
  if (cell) updateView({ selected: cell.range });
}

/** @param {Cell | undefined} cell @returns {void} */
function openCell(cell) {
  if (cell?.range_count === 1) updateView({ selected: cell.range });
  else if (cell) pushKeyWindow({ range: cell.range, count: cell.range_count });
}

/** @returns {boolean} */
const isZoomed = () => status.key_map.range_count < status.range_count;

/** @returns {void} */
function widenWindow() {
  if (!isZoomed()) return;
  const { cells, range_count: rangeCount } = status.key_map;
  const [center, count] = [cells[Math.floor(cells.length / 2)].range, rangeCount * zoomOutFactor];
  const selected = getViewParameter("selected") || (cells[findSelectedIndex()]?.range ?? "");
  pushKeyWindow(count < status.range_count ? { center, count, selected } : { selected });
}

/** @param {number} rangeID @returns {void} */
function revealRange(rangeID) {
  const hasColumn = status.key_map.cells.some((cell) => cell.range === rangeID && cell.range_count === 1);
  if (hasColumn) updateView({ selected: rangeID });
  else pushKeyWindow({ center: rangeID, selected: rangeID });
  getElement("key-detail").scrollIntoView({ block: "nearest" });
}

/** @returns {string} */
function describeWindow() {
  const { cells, first_index: firstIndex, range_count: rangeCount } = status.key_map;
  const [first, last, total] = [firstIndex + 1, firstIndex + rangeCount, status.range_count].map(formatInteger);
  const extent = isZoomed() ? `ranges ${first} to ${last} of ${total}` : formatCount(rangeCount, "range");
  const notes = [`${extent} in key order`];
  if (cells.length < rangeCount) notes.push("a bar is the mean of its ranges");
  if (cells.some((cell) => cell.leaderless_count > 0)) notes.push("red: no leader");
  return notes.join(" · ");
}

/** @returns {string} */
function describeOmission() {
  if (status.query_error) return `Showing all ranges: ${status.query_error}`;
  if (!status.key_map.is_found) return "The requested range has merged, or no replica of it answers.";
  return status.has_all_ranges ? "" : "Partial: ranges of which no replica answers are missing.";
}

/** @param {Status} latestStatus @returns {void} */
export function renderKeySpace(latestStatus) {
  status = latestStatus;
  const { cells } = status.key_map;
  const selectedIndex = findSelectedIndex();
  const selected = selectedIndex >= 0 ? cells[selectedIndex] : undefined;
  // An assignment would cancel the composition of an input method.
  if (search.value !== getViewParameter("key")) search.value = getViewParameter("key");
  updateContent("key-window", describeWindow());
  updateContent("key-note", describeOmission());
  // A disabled or hidden button would lose the focus.
  for (const id of ["key-widen", "key-reset"]) getElement(id).ariaDisabled = String(!isZoomed());
  setAttributes(map, {
    "aria-valuemax": cells.length,
    "aria-valuenow": selectedIndex + 1,
    "aria-valuetext": selected
      ? `${describeCell(selected)} from ${selected.start}, ${formatLoad(selected)} requests per second`
      : "No range selected",
  });
  renderKeyMap(cells, selectedIndex);
  renderDetail(cells.find((cell) => cell.range === hoveredRange) ?? selected);
  renderBusiestRanges(status);
}

/** @param {number} rangeID @returns {void} */
function setHoveredRange(rangeID) {
  if (rangeID === hoveredRange) return;
  hoveredRange = rangeID;
  renderKeySpace(status);
}

/** @param {MouseEvent} event @returns {Cell | undefined} */
function findCellAtPointer(event) {
  const { left, width } = map.getBoundingClientRect();
  return status.key_map.cells[Math.floor(((event.clientX - left) / width) * status.key_map.cells.length)];
}

/** @type {Record<string, () => void>} by KeyboardEvent.key */
const keyActions = {
  ArrowLeft: () => selectCell(findSelectedIndex() - 1),
  ArrowRight: () => selectCell(findSelectedIndex() + 1),
  PageUp: () => selectCell(findSelectedIndex() - pageStepCellCount),
  PageDown: () => selectCell(findSelectedIndex() + pageStepCellCount),
  Home: () => selectCell(0),
  End: () => selectCell(Infinity),
  Enter: () => openCell(status.key_map.cells[findSelectedIndex()]),
  "-": widenWindow,
  Escape: () => updateView({ selected: "" }),
};

map.addEventListener("keydown", (event) => {
  if (!Object.hasOwn(keyActions, event.key) || event.altKey || event.ctrlKey || event.metaKey) return;
  event.preventDefault();
  keyActions[event.key]();
});
map.addEventListener("click", (event) => openCell(findCellAtPointer(event)));
map.addEventListener("pointermove", (event) => {
  // A pressed pointer is selecting text or scrolling.
  if (event.buttons === 0) setHoveredRange(findCellAtPointer(event)?.range ?? 0);
});
map.addEventListener("pointerleave", () => findSelectedIndex() >= 0 && setHoveredRange(0));
window.addEventListener("viewchange", () => (hoveredRange = 0));
getElement("key-previous").addEventListener("click", keyActions.ArrowLeft);
getElement("key-next").addEventListener("click", keyActions.ArrowRight);
getElement("key-widen").addEventListener("click", widenWindow);
getElement("key-reset").addEventListener("click", () => pushKeyWindow({}));
search.addEventListener("input", () => replaceKeyWindow({ key: search.value }));
addClickListener("busiest", "button", (rangeID) => revealRange(Number(rangeID)));
