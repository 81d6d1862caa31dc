/** Element construction and number formats. Strings become text nodes, never markup. */

/** @typedef {Node | string} Child */

export const UNKNOWN = "unknown";

const DECIMAL_FORMAT = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 2 });
const INTEGER_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (element === null) {
    throw new Error(`The page has no element with id ${id}`);
  }
  return element;
}

/**
 * @param {string} tagName
 * @param {string} className
 * @param {Child[]} children
 */
export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} tagName
 * @param {Record<string, string | number>} attributes
 * @param {Child[]} children
 */
export function createSvgElement(tagName, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, String(value)));
  element.append(...children);
  return element;
}

/**
 * Makes the children equal to `children` by changing the present nodes in place. A refresh therefore keeps the focus, the
 * selection, scroll positions and a click in progress. Event listeners of `children` are not copied.
 * @param {Element} parent
 * @param {Node[]} children
 */
export function updateChildren(parent, ...children) {
  const presentNodes = [...parent.childNodes];
  presentNodes.slice(children.length).forEach((node) => node.remove());
  children.forEach((child, index) => index < presentNodes.length ? updateNode(presentNodes[index], child) : parent.append(child));
}

/**
 * @param {ChildNode} node
 * @param {Node} template
 */
function updateNode(node, template) {
  if (node.isEqualNode(template)) {
    return;
  }
  if (node.nodeName !== template.nodeName) {
    node.replaceWith(template);
  } else if (node instanceof Element && template instanceof Element) {
    node.getAttributeNames().filter((name) => !template.hasAttribute(name)).forEach((name) => node.removeAttribute(name));
    [...template.attributes].forEach(({ name, value }) => node.setAttribute(name, value));
    updateChildren(node, ...template.childNodes);
  } else {
    node.nodeValue = template.nodeValue;
  }
}

/**
 * @template Row
 * @param {Row[]} rows
 * @param {[title: string, className: string, renderCell: (row: Row) => Child][]} columns
 */
export function createTable(rows, columns) {
  const headerCells = columns.map(([title, className]) => createElement("th", className, title));
  const bodyRows = rows.map((row) =>
    createElement("tr", "", ...columns.map(([, className, renderCell]) => createElement("td", className, renderCell(row)))));
  return createElement("table", "",
    createElement("thead", "", createElement("tr", "", ...headerCells)),
    createElement("tbody", "", ...bodyRows));
}

/** @param {number} fraction from 0 to 1 */
export function createBar(fraction) {
  return Object.assign(document.createElement("progress"), { value: fraction });
}

/** @param {number | null | undefined} value */
export function formatNumber(value) {
  return value == null ? "–" : (value < 10 ? DECIMAL_FORMAT : INTEGER_FORMAT).format(value);
}

/**
 * Formats a total, as a lower bound or as unknown if it lacks some nodes' part.
 * @param {number | undefined} total
 * @param {boolean} isPartial
 * @param {(value: number) => string} formatValue
 */
export function formatTotal(total, isPartial, formatValue = formatNumber) {
  return total === undefined || (isPartial && total === 0) ? UNKNOWN : (isPartial ? "≥ " : "") + formatValue(total);
}

/**
 * @param {number} count
 * @param {string} noun has a regular plural
 */
export function inflectNoun(count, noun) {
  return count === 1 ? noun : `${noun}s`;
}

/**
 * @param {number} count
 * @param {string} noun has a regular plural
 */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${inflectNoun(count, noun)}`;
}

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  if (milliseconds < 1_000) {
    return `${formatNumber(milliseconds)} ms`;
  }
  if (milliseconds >= 7_200_000) {
    return `${formatNumber(milliseconds / 3_600_000)} h`;
  }
  return milliseconds < 120_000 ? `${formatNumber(milliseconds / 1_000)} s` : `${formatNumber(milliseconds / 60_000)} min`;
}

/** @param {number} timeMs */
export function formatTime(timeMs) {
  return new Date(timeMs).toLocaleTimeString("en-GB");
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}
