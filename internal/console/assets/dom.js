// Element constructors. They append strings as text nodes, so no key is ever parsed as markup.

/** @typedef {Node | string} Content */

/** @param {string} id @returns {HTMLElement} */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id @returns {HTMLInputElement} */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/** @param {string} tag @param {string} className @param {...Content} children @returns {HTMLElement} */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {string} tag @param {Record<string, string | number>} attributes @param {...Content} children @returns {SVGElement} */
export function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.append(...children);
  return shape;
}

/**
 * @template Row
 * @typedef {{title: Content, className?: string, renderCell: (row: Row) => Content}} Column
 */

/** @template Row @param {string} id @param {Column<Row>[]} columns @param {Row[]} rows @returns {void} */
export function renderTable(id, columns, rows) {
  const heading = createElement("tr", "", ...columns.map((column) => createElement("th", column.className ?? "", column.title)));
  const body = rows.map((row) => createElement("tr", "", ...columns.map((column) => createElement("td", column.className ?? "", column.renderCell(row)))));
  getElement(id).replaceChildren(createElement("thead", "", heading), createElement("tbody", "", ...body));
}
