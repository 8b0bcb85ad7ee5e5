// Updates the document in place, so that a refresh keeps the focus, the text selection and the scroll offsets.
// An element of the new content may be discarded, so event listeners belong on the containers of index.html.

/** @import { Content } from "./dom.js" */
import { getElement } from "./dom.js";

/** @returns {Range | undefined} */
export function getTextSelection() {
  const selection = document.getSelection();
  const range = selection?.rangeCount ? selection.getRangeAt(0) : undefined;
  return range?.collapsed ? undefined : range;
}

/** Siblings with equal identities are matched in order. @param {Node} node @returns {string} */
function getIdentity(node) {
  return `${node.nodeName} ${node instanceof Element ? node.getAttribute("data-id") : ""}`;
}

/** @param {HTMLElement | SVGElement} target @param {Element} source @returns {void} */
function patchAttributes(target, source) {
  for (const name of target.getAttributeNames()) if (!source.hasAttribute(name)) target.removeAttribute(name);
  for (const { name, value } of source.attributes) {
    if (target.getAttribute(name) === value) continue;
    // The content security policy forbids setting the style attribute.
    if (name === "style") target.style.cssText = value;
    else target.setAttribute(name, value);
  }
}

/** @param {Node} target @param {Node} source @param {Range | undefined} selection @returns {void} */
function patchNode(target, source, selection) {
  if (target instanceof HTMLElement || target instanceof SVGElement) {
    if (target.isEqualNode(source)) return;
    patchAttributes(target, /** @type {Element} */ (source));
    patchChildren(target, [...source.childNodes], selection);
  } else if (target.nodeValue !== source.nodeValue && !selection?.intersectsNode(target)) {
    target.nodeValue = source.nodeValue;
  }
}

/** @param {Element} parent @param {Node[]} sources @param {Range | undefined} selection @returns {void} */
function patchChildren(parent, sources, selection) {
  const unmatched = Map.groupBy(parent.childNodes, getIdentity);
  const children = sources.map((source) => {
    const target = unmatched.get(getIdentity(source))?.shift();
    if (target) patchNode(target, source, selection);
    return target ?? source;
  });
  for (const child of [...unmatched.values()].flat()) child.remove();
  /** @type {Node | null} */
  let next = null;
  for (const child of children.toReversed()) {
    // A moved node would lose the focus and the selection, so its siblings move around it.
    const isPinned = () => child.contains(document.activeElement) || selection?.intersectsNode(child);
    if (child.parentNode !== parent || (child.nextSibling !== next && !isPinned())) parent.insertBefore(child, next);
    next = child;
  }
}

/**
 * Makes children the content of an element. If that removes the focused element, its scroll region takes the focus.
 * @param {string} id @param {...Content} children @returns {void}
 */
export function updateContent(id, ...children) {
  const focused = document.activeElement;
  const region = focused?.closest("[tabindex]");
  const sources = children.map((child) => (typeof child === "string" ? new Text(child) : child));
  patchChildren(getElement(id), sources, getTextSelection());
  if (!focused?.isConnected && region instanceof HTMLElement) region.focus({ preventScroll: true });
}
