/** @import { Content } from "./dom.js" */
import { createElement, setAttributes } from "./dom.js";
import { updateContent } from "./patch.js";

/**
 * @template Row
 * @typedef {object} Column
 * @property {string} title
 * @property {string} [className] with "labelled", a narrow layout repeats the title in each cell
 * @property {HTMLElement} [heading] replaces the default th element
 * @property {(row: Row) => Content} renderCell
 */

/**
 * @template Row
 * @param {string} id @param {Column<Row>[]} columns @param {Row[]} rows
 * @param {(row: Row) => string | number} getRowID @returns {void}
 */
export function renderTable(id, columns, rows, getRowID) {
  const headings = columns.map((column) => column.heading ?? createElement("th", column.className ?? "", column.title));
  const body = rows.map((row) => {
    const cells = columns.map(({ className = "", title, renderCell }) =>
      setAttributes(createElement("td", className, renderCell(row)), { "data-title": title }));
    return setAttributes(createElement("tr", "", ...cells), { "data-id": getRowID(row) });
  });
  const head = createElement("thead", "", createElement("tr", "", ...headings));
  updateContent(id, head, createElement("tbody", "", ...body));
}
