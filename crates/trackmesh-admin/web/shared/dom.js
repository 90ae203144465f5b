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
  for (const [id, text] of Object.entries(texts)) getElement(id).textContent = text;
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

/** Fills `table` with `rows`. A column is `{ title, className, getCell(row) }`. */
export function renderTable(table, columns, rows, emptyText) {
  const createRow = (tagName, getContent) => {
    const createCell = (column) => createElement(tagName, { className: column.className ?? "" }, getContent(column));
    return createElement("tr", {}, ...columns.map(createCell));
  };
  const body = createElement("tbody", {}, ...rows.map((row) => createRow("td", (column) => column.getCell(row))));
  if (rows.length === 0) {
    body.insertRow().append(createElement("td", { className: "muted", colSpan: columns.length }, emptyText));
  }
  const header = createRow("th", (column) => column.title);
  table.replaceChildren(createElement("thead", {}, header), body);
}
