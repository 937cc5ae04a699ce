"use strict";
// The release table. Only one page is in the DOM, so years of releases stay responsive. Cells are set as text.
const PAGE_ROW_COUNT = 20;
const MAX_PRINTED_ROW_COUNT = 5000; // At least 250 sheets. A printout of more states what it omits.
const INLINE_VALUE_COUNT = 3;
const COLLAPSED_ROW_COUNT = 12;

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => count.toLocaleString("en");
const table = JSON.parse(getElement("release-data").textContent);
// Each argument is one date, or "FIRST to LAST". Those of `prefixes` may be months or years.
function overlapsDays(days, prefixes) {
  const [first, last = first] = days.split(" to "), [firstPrefix, lastPrefix = firstPrefix] = prefixes.split(" to ");
  return firstPrefix <= last && first.slice(0, lastPrefix.length) <= lastPrefix;
}

const releases = table.rows.map(([index, day, charge, logged, delivered, copy, usage, firstSupplied, statuses, digest, values]) => ({
  index, day, charge: table.charges[charge], logged, delivered, copy, usage, firstSupplied, statuses: table.statuses[statuses], digest, values,
}));
let matches = releases;
let start = 0;

// Each filter and each search term becomes a description and a predicate. A release must satisfy all of them.

const createTerm = (description, test) => ({ describe: () => description, test });
const countStatus = (rows, status) => rows.filter((each) => each.statuses.includes(status)).length;

function createStatusTerm(status) {
  // The description counts the releases for which the status is uncertain.
  const describe = () => {
    const [count, caveat] =
      status === "not delivered" ? [countStatus(matches, status), "may have arrived without a receipt"]
      : USAGE_STATUSES.includes(status) ? [countStatus(releases, "use unknown"), "whose use is unknown are not listed"]
      : [0];
    return `status ${status}` + (count ? ` (${formatCount(count)} ${caveat})` : "");
  };
  return { describe, test: (each) => each.statuses.includes(status) };
}

const createQueryTerm = (name) => createTerm(`query ${name}`, (each) => each.charge.query === name);

const FILTERS = {
  "delivery-filter": createStatusTerm,
  "usage-filter": createStatusTerm,
  "query-filter": createQueryTerm,
  "plan-filter": (digest) => createTerm(`plan ${digest.slice(0, 8)}`, (each) => each.charge.plan === digest),
  "version-filter": (version) => createTerm(`merged by version ${version}`, (each) => each.usage === Number(version)),
};
const listOptions = (id) => Array.from(getElement(id).options, (each) => each.value).filter(Boolean);
const USAGE_STATUSES = listOptions("usage-filter").filter((each) => each !== "use unknown");
const STATUSES = [...listOptions("delivery-filter"), ...listOptions("usage-filter")];
STATUSES.sort((first, second) => second.length - first.length); // One may start with another.
// A status is matched whole, and `not` stays with its word, so that no term finds its own opposite.
const TERM_PATTERN = new RegExp(
  String.raw`(?:((?:index|window|logged|delivered|version|merged by|excluded from)(?=(?: version)? ?:? ?\d)|plan(?= [0-9a-f]{4})|(?:query|status)(?= \S))(?: version(?= \d))? ?:? ?)?` +
    String.raw`((?:${STATUSES.join("|")})(?!\S)|\d{4}-[\d-]+ to \d{4}-[\d-]+|(?:not )?\S+)(?: (?:yet|later)\b)?`,
  "g",
);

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

const createTimeTerm = (field, text, note = "") =>
  createTerm(`${field} ${text}${note}`, (each) => /^\d/.test(each[field]) && overlapsDays(each[field], text));

// A bare date is a window. If no release has that window, it is the day of a delivery or of an entry.
function parseDateTerm(text, isBare) {
  const windowTerm = createTerm(`window ${text}`, (each) => overlapsDays(each.day, text));
  const timeTerms = isBare ? ["delivered", "logged"].map((field) => createTimeTerm(field, text, " (no release has that window)")) : [];
  return [windowTerm, ...timeTerms].find((term) => releases.some(term.test)) ?? windowTerm;
}

// A word of a status finds it, unless the status negates that word.
function parseStatusWord(text) {
  const isNegated = text.startsWith("not "), word = text.replace(/^not /, "");
  const statuses = STATUSES.filter((status) => status.split(/,? (?:no|not|never) /)[0].split(" ").includes(word) && !/^(no|not|never) /.test(status));
  if (!statuses.length || STATUSES.includes(word)) return null;
  const description = `${isNegated ? "no " : ""}status ${statuses.join(" or ")}`;
  return createTerm(description, (each) => statuses.some((status) => each.statuses.includes(status)) !== isNegated);
}

const normalizeText = (text) => text.toLowerCase().replace(/\s+/g, " ");
const VERSION_NUMBERS = new Map(table.versions.map(({ label }, index) => [normalizeText(label).trim(), index + 1]));
const LABELS = [...VERSION_NUMBERS.keys()].filter(Boolean).sort((first, second) => second.length - first.length);
// Neither end of a range of dates is a label, and nor is a negated word.
const LABEL_PATTERN = new RegExp(
  String.raw`(?<!\S|\d to |\bnot )((?:index|window|logged|delivered|query|status|plan|version|merged by|excluded from) ?:? ?)?(` +
    (LABELS.map((label) => label.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&")).join("|") || "(?!)") + String.raw`)(?!\S| to \d)`,
  "g",
);

// Rewrites "model version 2", "model 2" and a version's label as "version 2". Any other meaning of a label wins.
function normalizeVersions(text) {
  return text
    .replace(/(?<!\S|query )model(?: version\b| (?=\d+(?!\S)))/g, "version ")
    .replace(/ +/g, " ")
    .replace(LABEL_PATTERN, (match, field = "", label) => {
      const version = VERSION_NUMBERS.get(label);
      if (/^(version|merged by|excluded from)/.test(field)) return /^\d+$/.test(label) ? match : `${field}${version}`;
      const hasOtherMeaning = field || Array.from(label.matchAll(TERM_PATTERN), parseTerm).every((term) => !term.isSubstring && releases.some(term.test));
      return hasOtherMeaning ? match : `version ${version}`;
    });
}

function parseTerm([, field, text]) {
  if (field === "query") return createQueryTerm(text);
  if (field === "plan") return createTerm(`plan ${text}`, (each) => each.charge.plan.startsWith(text));
  if (field === "merged by") return FILTERS["version-filter"](text);
  if (field === "excluded from") {
    const prefix = `excluded from ${parseInt(text, 10)}`;
    return createTerm(prefix, (each) => String(each.usage).startsWith(`${prefix}:`));
  }
  if (STATUSES.includes(text)) return createStatusTerm(text);
  const isNumber = /^\d{1,7}$/.test(text);
  if (field === "version" && isNumber) return parseVersionTerm(Number(text));
  if (field === "logged" || field === "delivered") return createTimeTerm(field, text);
  if (field === "window" || /^\d{4}-[\d-]*( to |$)/.test(text)) return parseDateTerm(text, !field);
  if (!field && table.charges.some((charge) => charge.query === text)) return createQueryTerm(text);
  if (field === "index" || isNumber || /^\d+\/\d+$/.test(text)) {
    return createTerm(`index ${text}`, (each) => each.index === text || each.index.endsWith(`/${text}`));
  }
  if (/^[0-9a-f]{8,64}$/.test(text)) {
    return createTerm(`payload or plan digest ${text}`, (each) => each.digest.startsWith(text) || each.charge.plan.startsWith(text));
  }
  const hasReason = (release) => String(release.usage).endsWith(`: ${text}`);
  if (releases.some(hasReason)) return createTerm(`exclusion reason ${text}`, hasReason);
  const substringTerm = createTerm(`a query name that contains “${text}”`, (each) => each.charge.query.includes(text));
  return parseStatusWord(text) ?? { ...substringTerm, isSubstring: true };
}

const isMerged = (release) => typeof release.usage === "number";

function applySearch() {
  const text = normalizeVersions(normalizeText(getElement("search").value));
  const terms = [
    ...Object.keys(FILTERS).filter((id) => getElement(id).value).map((id) => FILTERS[id](getElement(id).value)),
    ...Array.from(text.matchAll(TERM_PATTERN), parseTerm),
  ];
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

function formatValues({ charge, values }) {
  if (!values.length) return ["in a file, which egressgate audit show reads"];
  // The isolation marks keep a right-to-left label from reordering the value after it.
  const texts = values.map((value, index) => (charge.labels ? `\u2068${charge.labels[index]}\u2069: ${value}` : String(value)));
  return charge.valueCount > values.length ? [...texts, `and ${formatCount(charge.valueCount - values.length)} more`] : texts;
}

// A release with many values has them in a disclosure on screen, and in a second, full-width row in print.
function renderRelease(release, isPrinted) {
  const { charge } = release;
  const texts = formatValues(release);
  const valueCount = `${formatCount(charge.valueCount)} values`;
  const valueRows = [];
  let values = texts.join(", ");
  if (texts.length > INLINE_VALUE_COUNT && isPrinted) {
    const cell = Object.assign(createElement("td", "text", values), { colSpan: 7 });
    valueRows.push(createElement("tr", "continued", createElement("td", ""), cell));
    values = `${valueCount}, below`;
  } else if (texts.length > INLINE_VALUE_COUNT) {
    const summary = createElement("summary", "", `${texts.slice(0, INLINE_VALUE_COUNT).join(", ")}, … (${valueCount})`);
    values = createElement("details", "", summary, texts.slice(INLINE_VALUE_COUNT).join(", "));
  }
  const row = createElement(
    "tr",
    "",
    createElement("td", "number", release.index),
    createElement("td", "", ...release.day.split(/(?<= to )/).map((line) => createElement("div", "", line))),
    createElement("td", "text", charge.query, createElement("small", "", `plan ${charge.plan.slice(0, 8)}`)),
    createElement("td", "text values", values, createElement("small", "", `noise σ ${formatNumber(charge.sigma)}`)),
    createElement("td", "", release.logged, createElement("div", "state", release.delivered), createElement("small", "", release.copy)),
    createElement("td", "number", formatNumber(charge.rho), createElement("small", "", `${formatCount(charge.sizeBytes)} bytes`)),
    createElement("td", "text", isMerged(release) ? `version ${release.usage}` : release.usage),
    createElement("td", "digest", release.digest),
  );
  return [row, ...valueRows];
}

function renderRows(first, count, isPrinted) {
  const page = matches.slice(first, first + count);
  getElement("release-rows").replaceChildren(...page.flatMap((release) => renderRelease(release, isPrinted)));
  if (!isPrinted) labelCells(getElement("release-rows").parentElement);
  const range = `${formatCount(first + 1)}–${formatCount(first + page.length)} of ${formatCount(matches.length)}`;
  getElement("range").textContent = page.length ? range : "No releases";
}

function renderPage() {
  renderRows(start, PAGE_ROW_COUNT, false);
  getElement("previous").disabled = start === 0;
  getElement("next").disabled = start + PAGE_ROW_COUNT >= matches.length;
}

function renderPrintout() {
  renderRows(0, MAX_PRINTED_ROW_COUNT, true);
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

// On a narrow screen, the style sheet shows each row as a card, and each cell under its label.
function labelCells(element) {
  const labels = Array.from(element.tHead.rows[0].cells, (cell) => cell.textContent);
  for (const row of element.querySelectorAll("tbody tr, tfoot tr")) {
    Array.from(row.cells).reverse().forEach((cell, index) => {
      if (cell.colSpan === 1) cell.dataset.label = labels.at(-1 - index);
    });
  }
  element.classList.add("labelled");
}

// A long table shows its first rows and the count of all. A printout has every row.
function collapseRows(element) {
  const rows = Array.from(element.tBodies[0].rows);
  if (rows.length <= COLLAPSED_ROW_COUNT) return;
  const button = createElement("button", "expand");
  const toggleRows = () => {
    const isCollapsed = element.classList.toggle("collapsed");
    button.textContent = `${isCollapsed ? "Show all" : `Show only ${COLLAPSED_ROW_COUNT} of`} ${formatCount(rows.length)} ${element.dataset.rows}`;
  };
  rows.slice(COLLAPSED_ROW_COUNT).forEach((row) => row.classList.add("extra"));
  button.addEventListener("click", toggleRows);
  element.parentElement.after(button);
  toggleRows();
}

// The history entry holds the search and the filters, so that Back and Reload restore them with the table.

const CONTROL_IDS = ["search", ...Object.keys(FILTERS)];

function restoreSearch() {
  for (const id of CONTROL_IDS) getElement(id).value = history.state?.[id] ?? "";
  applySearch();
}

for (const id of CONTROL_IDS) {
  getElement(id).addEventListener(id === "search" ? "input" : "change", () => {
    applySearch();
    history.replaceState(Object.fromEntries(CONTROL_IDS.map((each) => [each, getElement(each).value])), "");
  });
}
document.querySelectorAll("table").forEach(labelCells);
document.querySelectorAll("table[data-rows]").forEach(collapseRows);
getElement("previous").addEventListener("click", () => movePage(-1));
getElement("next").addEventListener("click", () => movePage(1));
addEventListener("pageshow", restoreSearch);
addEventListener("beforeprint", renderPrintout);
addEventListener("afterprint", renderPage);
restoreSearch();
