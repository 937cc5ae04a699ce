"use strict";
// The release table. Only one page is in the DOM, so years of releases stay responsive. Cells are set as text.
const PAGE_ROW_COUNT = 20;
const getElement = (id) => document.getElementById(id);
const rows = JSON.parse(getElement("release-data").textContent);
const rowTexts = rows.map((row) => ` ${row.join(" ").toLowerCase()} `);
const columnClasses = Array.from(document.querySelectorAll("#releases th"), (header) => header.className);
let matches = rows;
let start = 0;

function renderPage() {
  const page = matches.slice(start, start + PAGE_ROW_COUNT);
  const body = getElement("release-rows");
  body.replaceChildren();
  for (const row of page) {
    const line = body.insertRow();
    row.forEach((text, column) => {
      const className = columnClasses[column];
      Object.assign(line.insertCell(), { textContent: text, className, title: className === "digest" ? text : "" });
    });
  }
  const [first, last, total] = [start + 1, start + page.length, matches.length].map((n) => n.toLocaleString("en"));
  getElement("range").textContent = page.length ? `${first}–${last} of ${total}` : "No releases";
  getElement("previous").disabled = start === 0;
  getElement("next").disabled = start + PAGE_ROW_COUNT >= matches.length;
}

function applySearch() {
  // "version 1" is one term, and matches neither version 12 nor any other cell with a 1.
  const terms = (getElement("search").value.toLowerCase().match(/version\s+\d+(?!\S)|\S+/g) ?? []).map((term) =>
    term.replace(/^version\s+(\d+)$/, " version $1 "),
  );
  matches = rows.filter((_, index) => terms.every((term) => rowTexts[index].includes(term)));
  start = 0;
  renderPage();
}

function movePage(step) {
  start += step * PAGE_ROW_COUNT;
  renderPage();
}

getElement("search").addEventListener("input", applySearch);
getElement("previous").addEventListener("click", () => movePage(-1));
getElement("next").addEventListener("click", () => movePage(1));
applySearch();
