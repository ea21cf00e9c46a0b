import { fetchJSON } from "../api.js";
import { createBadge, createCard, createClippedText, createNotice } from "../components.js";
import { createElement, createLink, renderMessage } from "../dom.js";
import { createFilterForm } from "../filters.js";
import { formatCount, formatQuantity, formatTime } from "../format.js";
import { renderGrowingList } from "../lists.js";
import { formatRoute } from "../routes.js";
import { matchesService } from "../service_filter.js";
import { createTable } from "../tables.js";

/** @import {Column} from "../tables.js" */
/** @import {Service, ServiceList} from "../types.js" */

const firstRowCount = 100;
const refreshSeconds = 5;

/** @param {Service} service */
const describeLimit = ({ limited, remedy, mode, spans_per_second: rate }) => [
  limited && createBadge("bad", "limited"),
  rate === undefined ? mode : `${formatCount(rate)} spans/s`,
  limited && createElement("div.wrapped.small", `Reason: ${limited}. `,
    createElement("span.muted", renderMessage(remedy ?? ""))),
];

/** @type {Column<Service>[]} */
const columns = [
  {
    title: "Service",
    render: ({ name }) => createLink(formatRoute("flows", { service: name }), createClippedText(name)),
  },
  { title: "Limit", render: describeLimit },
  { title: "Spans accepted", isNumber: true, render: (service) => formatCount(service.spans_accepted) },
  { title: "Spans refused", isNumber: true, render: (service) => formatCount(service.spans_refused) },
  { title: "Records stored", isNumber: true, render: (service) => formatCount(service.records_stored) },
];

/** @param {Record<string, string>} query */
export async function renderServices(query) {
  return [
    createElement("h1", "Services"),
    createFilterForm("services", query, [{ name: "service", label: "Name contains" }]),
    renderGrowingList("services", firstRowCount, async (limit, createMoreButton) => {
      /** @type {ServiceList} */
      const list = await fetchJSON(["services"]);
      const services = list.services.filter(({ name }) => matchesService(name, query.service ?? ""));
      return createCard(formatQuantity(services.length, "service"),
        createElement("p.muted", `Estimates since ${formatTime(list.from)} UTC. `,
          "Services with a limit come first, and then the most active ones."),
        list.missing_nodes.length > 0 && createNotice("warning",
          `The counts lack the traffic of nodes that did not answer: ${list.missing_nodes.join(", ")}.`),
        createTable(services.slice(0, limit), "None.", columns), createMoreButton(services.length - limit));
    }, refreshSeconds),
  ];
}
