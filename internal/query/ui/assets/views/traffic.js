import { fetchJSON } from "../api.js";
import { createCard, createClippedText } from "../components.js";
import { createElement, createLink } from "../dom.js";
import { createFilterForm } from "../filters.js";
import { formatCompact, formatCount, formatQuantity, formatSeconds } from "../format.js";
import { renderGrowingList } from "../lists.js";
import { formatRoute } from "../routes.js";
import { completeServiceName, serviceField } from "../service_filter.js";
import { createServiceGraph } from "../service_graph.js";
import { createTable } from "../tables.js";

/** @import {Column} from "../tables.js" */
/** @import {Calls, EdgeTraffic, Traffic} from "../types.js" */
/**
 * The counts of a row since an earlier response, or its totals if it has no rate yet.
 * @typedef {{count: number, errorCount: number, seconds: number, bins: number[], rate?: number}} Figures
 */

const firstRowCount = 100;
const maxRowCount = 5000;
const maxGraphServiceCount = 30;
const refreshSeconds = 5;
const rateMilliseconds = 60_000;
/** The share of errors from which the graph is red. */
const failingShare = 0.01;

/** Returns a function that derives the figures of a row from its values in the responses of the last minute. */
function createRateTracker() {
  /** @type {Map<string, Calls[]>} */
  const histories = new Map();
  /** @template {Calls} Row @param {Row} row @param {string[]} names @returns {Row & {figures: Figures}} */
  return (row, ...names) => {
    const [key, now] = [JSON.stringify(names), Date.parse(row.counted_to)];
    // A series that expires lowers the sums.
    const history = (histories.get(key) ?? []).filter((earlier) =>
      now - Date.parse(earlier.counted_to) <= rateMilliseconds && earlier.count <= row.count &&
      earlier.error_count <= row.error_count);
    histories.set(key, history.at(-1)?.counted_to === row.counted_to ? history : [...history, row]);
    const base = history.find((earlier) => Date.parse(earlier.counted_to) < now);
    const count = row.count - (base?.count ?? 0);
    const figures = {
      count, errorCount: row.error_count - (base?.error_count ?? 0), seconds: row.seconds - (base?.seconds ?? 0),
      bins: (row.bins ?? []).map((total, bin) => total - (base?.bins?.[bin] ?? 0)),
      rate: base && (1000 * count) / (now - Date.parse(base.counted_to)),
    };
    return { ...row, figures };
  };
}

/** @param {Figures} figures */
const formatRate = ({ rate }) => (rate === undefined ? "–" : `${formatCompact(rate)}/s`);

/** @param {Figures} figures */
const formatErrorShare = ({ count, errorCount }) => (count > 0 ? `${formatCompact((100 * errorCount) / count)}%` : "–");

/** @param {Figures} figures */
const formatMean = ({ count, seconds }) => (count > 0 ? formatSeconds(seconds / count) : "–");

/** @param {Figures} figures */
const isFailing = ({ count, errorCount }) => errorCount > failingShare * count;

/** Names the bin that has quantile. @param {Figures} figures @param {number[]} bounds @param {number} quantile */
function formatQuantile({ count, bins }, bounds, quantile) {
  if (count === 0) return "–";
  let sum = 0;
  const bound = bounds.find((_, bin) => (sum += bins[bin]) >= quantile * count);
  return bound ? `≤ ${formatSeconds(bound)}` : `> ${formatSeconds(bounds[bounds.length - 1])}`;
}

/** @param {Figures} figures */
const describeFigures = (figures) => (figures.count === 0
  ? "no requests"
  : `${formatRate(figures)} · ${formatErrorShare(figures)} errors · ${formatMean(figures)}`);

/** @param {number[]} [bounds] @returns {Column<Calls & {figures: Figures}>[]} */
const listFigureColumns = (bounds) => [
  { title: "Total", isNumber: true, render: ({ count }) => formatCount(count) },
  { title: "Rate", isNumber: true, render: ({ figures }) => formatRate(figures) },
  {
    title: "Errors",
    isNumber: true,
    render: ({ figures }) => createElement(isFailing(figures) ? "span.bad" : "span", formatErrorShare(figures)),
  },
  { title: "Mean", isNumber: true, render: ({ figures }) => formatMean(figures) },
  ...(bounds ? [50, 99] : []).map((percentile) => ({
    title: `p${percentile}`,
    isNumber: true,
    render: (/** @type {{figures: Figures}} */ { figures }) => formatQuantile(figures, bounds ?? [], percentile / 100),
  })),
];

/** @param {string} service */
const createServiceLink = (service) => createLink(formatRoute("traffic", { service }), createClippedText(service));

/**
 * @param {{name: string, figures: Figures}[]} services @param {(EdgeTraffic & {figures: Figures})[]} edges
 * @param {string} [selected]
 */
function createGraphCard(services, edges, selected) {
  const maxCount = Math.max(1, ...edges.map(({ count }) => count));
  return createCard("Service graph",
    services.length > maxGraphServiceCount &&
      createElement("p.muted", `The ${maxGraphServiceCount} busiest services. Select one for its own calls.`),
    createServiceGraph(
      services.slice(0, maxGraphServiceCount).map(({ name, figures }) => ({
        name, text: describeFigures(figures), href: formatRoute("traffic", { service: name }),
        isFailing: isFailing(figures), isSelected: name === selected,
      })),
      edges.map(({ client, server, count, figures }) => ({
        client, server, text: `${client} → ${server}: ${describeFigures(figures)}`, weight: count / maxCount,
        isFailing: isFailing(figures),
      }))));
}

/** @param {Record<string, string>} query */
export async function renderTraffic(query) {
  const { service } = query;
  const addFigures = createRateTracker();
  const list = renderGrowingList("traffic", firstRowCount, async (limit, createMoreButton) => {
    /** @type {Traffic} */
    const traffic = await fetchJSON(["traffic"], { service, limit: Math.min(limit, maxRowCount) });
    if (traffic.services.length === 0) {
      return (await completeServiceName("traffic", query)) ??
        createElement("p.muted", "No span has been counted. A span counts once the window of its trace has closed.");
    }
    const services = traffic.services.map((row) => addFigures(row, "service", row.name));
    const edges = traffic.edges.map((row) => addFigures(row, "edge", row.client, row.server));
    const operations = traffic.operations.map((row) => addFigures(row, "operation", row.name, row.kind));
    const figureColumns = listFigureColumns(traffic.bounds_seconds);
    return createElement("div.stack", createGraphCard(services, edges, service),
      service && createCard("Operations", createTable(operations, "None.", [
        { title: "Span", render: ({ name }) => createClippedText(name) }, { title: "Kind", render: ({ kind }) => kind },
        ...figureColumns,
      ]), operations.length === limit && createElement("p.muted", `These are the ${formatCount(limit)} busiest.`)),
      service && createCard("Calls", createTable(edges, "None.", [
        { title: "Client", render: ({ client }) => createServiceLink(client) },
        { title: "Server", render: ({ server }) => createServiceLink(server) }, ...listFigureColumns(),
      ])),
      createCard(`Requests of ${formatQuantity(traffic.service_count, "service")}`, createTable(services, "None.",
        [{ title: "Service", render: ({ name }) => createServiceLink(name) }, ...figureColumns]),
      limit < maxRowCount && createMoreButton(traffic.service_count - services.length)));
  }, refreshSeconds);
  return [
    createElement("h1", "Traffic"), createFilterForm("traffic", query, [serviceField]),
    createElement("p.muted", "A request is a server or consumer span. Figures cover the time since this view opened, ",
      "up to a minute, or all spans while the rate is –. ",
      service && createLink(formatRoute("changes", { service }), "See this service's changes")),
    list,
  ];
}
