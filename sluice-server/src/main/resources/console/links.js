// The page's URL holds the filters and the selected query, so links survive a reload.
import { createElement } from "./elements.js";

/** @type {(name: string) => string} */
export function getParameter(name) {
  return new URLSearchParams(location.search).get(name) ?? "";
}

/** Returns the page's query string with `changes`, where "" removes a parameter. @param {Record<string, string>} changes */
export function createQueryString(changes) {
  const parameters = { ...Object.fromEntries(new URLSearchParams(location.search)), ...changes };
  return `?${new URLSearchParams(Object.entries(parameters).filter(([, value]) => value))}`;
}

/** Creates a link that sets the parameter `name` to its text. @type {(name: string, value: string) => HTMLElement} */
export function createLink(name, value) {
  const link = createElement("a", "", value);
  link.dataset.parameter = name;
  link.href = createQueryString({ [name]: value });
  if (getParameter(name) === value) link.ariaCurrent = "true";
  return link;
}
