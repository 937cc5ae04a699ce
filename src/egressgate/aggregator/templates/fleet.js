"use strict";
// Filters and sorts the sites. Each has one <tbody>, and the page shows only the first matches.
const getElement = (id) => document.getElementById(id);
const table = getElement("table");
const headers = Array.from(table.tHead.rows[0].cells);
const collator = new Intl.Collator("en", { numeric: true });
const sites = Array.from(table.tBodies, (element) => {
  const cells = Array.from(element.rows[0].cells, (cell) => cell.textContent);
  const text = [...cells, element.rows[1]?.textContent].join(" ").toLowerCase();
  return { element, cells, text, tags: element.dataset.tags.split(",") };
});
let maxRowCount = Number(table.dataset.firstRowCount);

function updateRows() {
  const words = getElement("search").value.toLowerCase().split(/\s+/);
  const tag = getElement("filter").value;
  let matchCount = 0;
  for (const site of sites) {
    const isMatch = (!tag || site.tags.includes(tag)) && words.every((word) => site.text.includes(word));
    matchCount += isMatch;
    site.element.hidden = !isMatch;
    site.element.classList.toggle("extra", matchCount > maxRowCount);
  }
  const shownCount = Math.min(matchCount, maxRowCount);
  getElement("count").value = `${shownCount.toLocaleString("en")} of ${matchCount.toLocaleString("en")}`;
  getElement("show-all").disabled = shownCount === matchCount;
}

// Empty cells are last in either direction. A decimal fraction needs a numeric comparison.
function compareCells(first, second, direction) {
  if (!first || !second) return !first - !second;
  return direction * (parseFloat(first) - parseFloat(second) || collator.compare(first, second));
}

headers.forEach((header, index) =>
  header.firstElementChild.addEventListener("click", () => {
    const direction = header.ariaSort === "ascending" ? -1 : 1;
    for (const other of headers) other.ariaSort = null;
    header.ariaSort = direction > 0 ? "ascending" : "descending";
    sites.sort((first, second) => compareCells(first.cells[index], second.cells[index], direction));
    table.append(...sites.map((site) => site.element));
    updateRows();
  }),
);
getElement("search").addEventListener("input", updateRows);
getElement("filter").addEventListener("input", updateRows);
getElement("show-all").addEventListener("click", () => {
  maxRowCount = Infinity;
  updateRows();
});
addEventListener("pageshow", updateRows); // By then, the browser has restored the form after a navigation.
