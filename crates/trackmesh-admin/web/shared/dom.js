// Element construction. Strings always become text nodes, so a track path is never parsed as markup.

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tagName, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

/** Sets the text of each element whose id is a key of `texts`. */
export function setTexts(texts) {
  for (const [id, text] of Object.entries(texts)) updateChildren(getElement(id), new Text(text));
}

/**
 * Like `replaceChildren`, but keeps the nodes that it can, and with them the selection, focus and scroll position.
 * A child takes over the old node that has its `key` property, or else its index.
 */
export function updateChildren(parent, ...children) {
  const getKey = (node, index) => `${node.nodeName} ${node.key ?? `#${index}`}`;
  const oldNodes = new Map([...parent.childNodes].map((node, index) => [getKey(node, index), node]));
  const nodes = new Set(children.map((child, index) => updateNode(oldNodes.get(getKey(child, index)), child)));
  for (const node of oldNodes.values()) if (!nodes.has(node)) node.remove();
  let nextNode = parent.firstChild;
  for (const node of nodes) {
    if (node === nextNode) nextNode = node.nextSibling;
    else parent.insertBefore(node, nextNode);
  }
}

/** Makes `node` equal to `template`, and returns it. Returns `template` if there is no `node`. */
function updateNode(node, template) {
  if (node instanceof Text) {
    const [oldText, text] = [node.data, template.data];
    let commonLength = 0;
    while (commonLength < text.length && oldText[commonLength] === text[commonLength]) commonLength++;
    if (oldText !== text) node.replaceData(commonLength, node.length, text.slice(commonLength));
  } else if (node) {
    for (const name of node.getAttributeNames()) if (!template.hasAttribute(name)) node.removeAttribute(name);
    for (const { name, value } of template.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
    node.onclick = template.onclick;
    updateChildren(node, ...template.childNodes);
  }
  return node ?? template;
}

/** Returns buttons that call `openOffset` with the offset of the previous or the next page. */
export function createPager(offset, pageLength, hasMore, openOffset) {
  const createButton = (label, disabled, step) =>
    createElement("button", { disabled, onclick: () => openOffset(offset + step) }, label);
  const buttons = [createButton("Previous", offset === 0, -pageLength), createButton("Next", !hasMore, pageLength)];
  return createElement("nav", { className: "row pager", hidden: offset === 0 && !hasMore }, ...buttons);
}

/** Returns the value of the custom property `--name` in style.css. */
export function getColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
}

/** Clears `canvas`, sizes it to its box, and returns a context whose unit is one CSS pixel. */
export function resetCanvas(canvas) {
  const { clientWidth: width, clientHeight: height } = canvas;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = "11px system-ui, sans-serif";
  context.lineJoin = "round";
  return { context, width, height };
}

/**
 * Fills `table` with `rows`. A column is `{ title, className, colSpan, getCell(row) }`.
 * `getKey(row)` identifies a row across calls, and `getColumns(row)` may give it other columns.
 */
export function renderTable(table, columns, rows, emptyText, { getKey, getColumns } = {}) {
  const createCell = (tagName, { className = "", colSpan = 1 }, content) =>
    createElement(tagName, { className, colSpan }, createElement("div", {}, content));
  const createRow = (row) => {
    const cells = (getColumns?.(row) ?? columns).map((column) => createCell("td", column, column.getCell(row)));
    return createElement("tr", { key: getKey?.(row) }, ...cells);
  };
  const body = createElement("tbody", {}, ...rows.map(createRow));
  if (rows.length === 0) body.insertRow().append(createCell("td", { className: "muted", colSpan: columns.length }, emptyText));
  const header = createElement("tr", {}, ...columns.map((column) => createCell("th", column, column.title)));
  updateChildren(table, createElement("thead", {}, header), body);
}
