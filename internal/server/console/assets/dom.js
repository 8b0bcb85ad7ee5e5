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

/** @typedef {Record<string, string | number>} Attributes */

/** @template {Element} T @param {T} element @param {Attributes} attributes @returns {T} */
export function setAttributes(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  return element;
}

/** @param {string} tag @param {Attributes} attributes @param {...Content} children @returns {SVGElement} */
export function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  shape.append(...children);
  return setAttributes(shape, attributes);
}

/**
 * Calls listener with the nearest data-id when a descendant of the container that matches selector is clicked.
 * @param {string} containerID @param {string} selector @param {(id: string) => void} listener @returns {void}
 */
export function addClickListener(containerID, selector, listener) {
  getElement(containerID).addEventListener("click", (event) => {
    const id = /** @type {Element} */ (event.target).closest(selector)?.closest("[data-id]")?.getAttribute("data-id");
    if (id) listener(id);
  });
}
