"use strict";
// The release table. Only one page is in the DOM, so years of releases stay responsive. Cells are set as text.
const PAGE_ROW_COUNT = 20;
const MAX_PRINTED_ROW_COUNT = 5000; // About 250 sheets. A printout of more states what it omits.
const INLINE_VALUE_COUNT = 3;

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => count.toLocaleString("en");
const table = JSON.parse(getElement("release-data").textContent);
const releases = table.rows.map(([index, day, charge, logged, delivered, usage, firstSupplied, digest, values]) => ({
  index, day, charge: table.charges[charge], logged, delivered, usage, firstSupplied, digest, values,
}));
let matches = releases;
let start = 0;

// Search. Each term becomes a description and a predicate, and a release must satisfy all of them.

const TERM_PATTERN = /(?:(index|window|logged|delivered|version)\s*:?\s*(?=\d))?(\S+)/g;

function parseVersionTerm(version) {
  const ancestors = new Set();
  for (let each = version; table.versions[each - 1]; each = table.versions[each - 1].parent) ancestors.add(each);
  const suppliedIn = table.versions[version - 1]?.suppliedIn;
  const getRelation = (release) => {
    if (ancestors.has(release.usage)) return release.usage === version ? "merged" : "inherited";
    return release.firstSupplied && release.firstSupplied <= suppliedIn ? "possibly inherited" : null;
  };
  const describe = () => {
    if (!ancestors.size) return `version ${version}, which is not in the verified model log`;
    const relations = ["merged", "inherited", ...(suppliedIn ? ["possibly inherited"] : [])];
    const counts = relations.map((name) => `${formatCount(matches.filter((each) => getRelation(each) === name).length)} ${name}`);
    return `version ${version} (${counts.join(", ")})`;
  };
  return { describe, test: getRelation };
}

function parseTerm([, field, text]) {
  const createTerm = (description, test) => ({ describe: () => description, test });
  const isNumber = /^\d{1,7}$/.test(text);
  if (field === "version" && isNumber) return parseVersionTerm(Number(text));
  if (field === "logged" || field === "delivered") return createTerm(`${field} ${text}`, (each) => each[field].startsWith(text));
  if (field === "window" || /^\d{4}-[\d-]*$/.test(text)) return createTerm(`window ${text}`, (each) => each.day.startsWith(text));
  if (!field && table.charges.some((charge) => charge.query === text)) return createTerm(`query ${text}`, (each) => each.charge.query === text);
  if (field === "index" || isNumber || /^\d+\/\d+$/.test(text)) {
    return createTerm(`index ${text}`, (each) => each.index === text || each.index.endsWith(`/${text}`));
  }
  if (/^[0-9a-f]{8,64}$/.test(text)) {
    return createTerm(`payload or plan digest ${text}`, (each) => each.digest.startsWith(text) || each.charge.plan.startsWith(text));
  }
  const listTexts = (each) => [each.charge.query, isDelivered(each) ? "delivered" : each.delivered, isMerged(each) ? "" : each.usage];
  return createTerm(`text “${text}”`, (each) => listTexts(each).some((cell) => cell.includes(text)));
}

const isDelivered = (release) => /^\d/.test(release.delivered);
const isMerged = (release) => typeof release.usage === "number";

function applySearch() {
  const terms = Array.from(getElement("search").value.toLowerCase().matchAll(TERM_PATTERN), parseTerm);
  matches = releases.filter((release) => terms.every((term) => term.test(release)));
  const sumCharges = (field) => matches.reduce((sum, release) => sum + release.charge[field], 0);
  const conditions = terms.length ? `Matching ${terms.map((term) => term.describe()).join(" and ")}` : "In this report";
  getElement("totals").textContent =
    `${conditions}: ${formatCount(matches.length)} release${matches.length === 1 ? "" : "s"}, ` +
    `${formatCount(sumCharges("sizeBytes"))} bytes, charge ρ ${formatNumber(sumCharges("rho"))}.`;
  start = 0;
  renderPage();
}

// Rendering.

const formatNumber = (value) => String(Number(value.toPrecision(3)));

function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

function renderValues({ charge, values }) {
  const texts = values.map((value, index) => (charge.labels ? `${charge.labels[index]}: ${value}` : String(value)));
  const noise = createElement("small", "", `noise σ ${formatNumber(charge.sigma)}`);
  if (charge.valueCount <= INLINE_VALUE_COUNT) return [texts.join(", "), noise];
  const omittedCount = charge.valueCount - values.length;
  const summary = `${texts.slice(0, INLINE_VALUE_COUNT).join(", ")}, … (${formatCount(charge.valueCount)} values)`;
  const rest = texts.slice(INLINE_VALUE_COUNT).join(", ") + (omittedCount ? `, and ${formatCount(omittedCount)} more` : "");
  return [createElement("details", "", createElement("summary", "", summary), rest), noise];
}

function renderRow(release) {
  const { charge } = release;
  return createElement(
    "tr",
    "",
    createElement("td", "number", release.index),
    createElement("td", "", release.day),
    createElement("td", "text", charge.query, createElement("small", "", `plan ${charge.plan.slice(0, 8)}`)),
    createElement("td", "text values", ...renderValues(release)),
    createElement("td", "", release.logged, createElement("div", "", release.delivered)),
    createElement("td", "number", formatNumber(charge.rho), createElement("small", "", `${formatCount(charge.sizeBytes)} bytes`)),
    createElement("td", "text", isMerged(release) ? `version ${release.usage}` : release.usage),
    createElement("td", "digest", release.digest),
  );
}

function renderRows(first, count) {
  const page = matches.slice(first, first + count);
  getElement("release-rows").replaceChildren(...page.map(renderRow));
  const range = `${formatCount(first + 1)}–${formatCount(first + page.length)} of ${formatCount(matches.length)}`;
  getElement("range").textContent = page.length ? range : "No releases";
}

function renderPage() {
  renderRows(start, PAGE_ROW_COUNT);
  getElement("previous").disabled = start === 0;
  getElement("next").disabled = start + PAGE_ROW_COUNT >= matches.length;
}

function renderPrintout() {
  renderRows(0, MAX_PRINTED_ROW_COUNT);
  getElement("print-limit").textContent =
    matches.length > MAX_PRINTED_ROW_COUNT
      ? `This printout lists only the newest ${formatCount(MAX_PRINTED_ROW_COUNT)} of these releases. ` +
        "To print others, search for a month, such as " + matches.at(-1).day.slice(0, 7) + ", and print again."
      : "";
}

function movePage(step) {
  start += step * PAGE_ROW_COUNT;
  renderPage();
}

// The history entry holds the search, so that Back and Reload restore the box and the table together.

function restoreSearch() {
  getElement("search").value = history.state?.search ?? "";
  applySearch();
}

getElement("search").addEventListener("input", () => {
  applySearch();
  history.replaceState({ search: getElement("search").value }, "");
});
getElement("previous").addEventListener("click", () => movePage(-1));
getElement("next").addEventListener("click", () => movePage(1));
addEventListener("pageshow", restoreSearch);
addEventListener("beforeprint", renderPrintout);
addEventListener("afterprint", renderPage);
restoreSearch();
