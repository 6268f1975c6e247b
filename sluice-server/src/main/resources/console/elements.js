// Builds and formats page content. Text is only ever assigned as text, never parsed as HTML.

export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Makes `target` equal to `source`. Nodes are kept, and with them focus and a click in progress.
 * Selected text does not change, unless it is within an element of the class "status".
 * @param {Node} target
 * @param {Node} source
 */
export function updateNode(target, source) {
  if (target.isEqualNode(source)) return;
  if (target.nodeName !== source.nodeName) {
    target.parentNode.replaceChild(source, target);
  } else if (target instanceof Element) {
    for (const name of target.getAttributeNames()) if (!source.hasAttribute(name)) target.removeAttribute(name);
    for (const { name, value } of source.attributes) {
      // The content security policy refuses a style attribute, but not the object model.
      if (name === "style") target.style.cssText = value;
      else target.setAttribute(name, value);
    }
    updateChildren(target, ...source.childNodes);
  } else if (!isSelected(target) || target.parentElement.closest(".status")) {
    target.nodeValue = source.nodeValue;
  }
}

/**
 * @param {Element} parent
 * @param {...(Node | string)} children
 */
export function updateChildren(parent, ...children) {
  children.forEach((child, index) => {
    const source = child instanceof Node ? child : new Text(child);
    const target = parent.childNodes[index];
    if (target) updateNode(target, source);
    else parent.append(source);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

/** @type {(id: string, text: string) => void} */
export function showText(id, text) {
  updateChildren(document.getElementById(id), text);
}

/** @type {(node: Node) => boolean} */
export function isSelected(node) {
  const selection = getSelection();
  return !selection.isCollapsed && selection.containsNode(node, true);
}

export function createProgressBar(value, maximum) {
  return Object.assign(document.createElement("progress"), { max: maximum, value });
}

/**
 * @template T
 * @typedef {{title: string, render: (item: T) => Node | string, className?: string, width?: number}} Column
 */

/** @type {<T>(columns: Column<T>[]) => HTMLElement} */
export function createHeader(columns) {
  const cells = columns.map(({ title, className, width }) => {
    const cell = createElement("th", className?.match(/\b(number|optional)\b/g)?.join(" ") ?? "", title);
    if (width) cell.style.width = `${width}px`;
    return cell;
  });
  return createElement("thead", "", createElement("tr", "", ...cells));
}

/** @type {<T>(columns: Column<T>[], item: T) => HTMLElement} */
export function createRow(columns, item) {
  return createElement("tr", "", ...columns.map(({ className = "", render }) => createElement("td", className, render(item))));
}

/** @type {(count: number, noun: string) => string} */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** Returns the time of day in UTC, the zone of the logs. @param {string | number} time */
export function formatTime(time) {
  return new Date(time).toISOString().slice(11, 19);
}

export function formatCount(count) {
  return Math.round(count).toLocaleString("en-US");
}

/** @type {(share: number) => string} */
export function formatPercent(share) {
  return `${Math.round(100 * share)}%`;
}

export function formatMillis(millis) {
  if (millis >= 1000) return `${(millis / 1000).toFixed(millis < 10_000 ? 2 : 1)} s`;
  return `${millis >= 100 ? Math.round(millis) : Number(millis.toPrecision(millis < 1 ? 2 : 3))} ms`;
}

export function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${Number((bytes / 1024 ** exponent).toFixed(1))} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}
