// The zoom, the search and the open details. The page's URL and /status.json take the same parameters.

/** @typedef {"range" | "center" | "count" | "key" | "selected" | "change"} ParameterName */
/** @typedef {Partial<Record<ParameterName, string | number>>} ViewChanges an empty string removes the parameter */

let parameters = new URLSearchParams(location.search);

/** @param {ParameterName} name @returns {string} */
export const getViewParameter = (name) => parameters.get(name) ?? "";

/** @returns {string} */
export const encodeView = () => parameters.toString();

/** @returns {string} */
const getViewURL = () => (parameters.size > 0 ? `?${parameters}` : location.pathname);

/** Browsers limit the rate of history updates, so this runs once per request, not per keystroke. @returns {void} */
export function saveView() {
  history.replaceState(null, "", getViewURL());
}

/** @param {ViewChanges} changes @returns {void} */
export function updateView(changes) {
  for (const [name, value] of Object.entries(changes)) {
    if (value === "") parameters.delete(name);
    else parameters.set(name, String(value));
  }
  window.dispatchEvent(new Event("viewchange"));
}

/** Replaces all parameters of the key map. @param {ViewChanges} changes @returns {void} */
export function replaceKeyWindow(changes) {
  updateView({ range: "", center: "", count: "", key: "", selected: "", ...changes });
}

/** Is replaceKeyWindow with a history entry, so that Back undoes it. @param {ViewChanges} changes @returns {void} */
export function pushKeyWindow(changes) {
  saveView();
  replaceKeyWindow(changes);
  history.pushState(null, "", getViewURL());
}

window.addEventListener("popstate", () => {
  parameters = new URLSearchParams(location.search);
  updateView({});
});
