/** The service filter. The API needs an exact name, and the page completes a partial one. */

import { fetchServiceNames } from "./api.js";
import { createClippedText, createNotice } from "./components.js";
import { createLink } from "./dom.js";
import { formatRoute } from "./routes.js";

const maxCandidateCount = 20;

/** @type {import("./filters.js").Field} */
export const serviceField = { name: "service", label: "Service", fetchSuggestions: fetchServiceNames };

/** @param {string} service @param {string} text */
export const matchesService = (service, text) => service.toLowerCase().includes(text.trim().toLowerCase());

/**
 * Is called when query has matched nothing. If its service is a part of just one name, it shows view for that
 * name. If it is a part of several, it returns links to them.
 * @param {string} view @param {Record<string, string>} query
 */
export async function completeServiceName(view, query) {
  const names = query.service ? await fetchServiceNames() : [];
  if (!query.service || names.includes(query.service)) return null;
  const candidates = names.filter((name) => matchesService(name, query.service));
  if (candidates.length === 1) location.replace(formatRoute(view, { ...query, service: candidates[0] }));
  return createNotice("warning", "No service of the last 24 hours has this name. ",
    candidates.length > 0 && "These contain it: ",
    candidates.slice(0, maxCandidateCount).flatMap((service) =>
      [createLink(formatRoute(view, { ...query, service }), createClippedText(service)), " "]),
    candidates.length > maxCandidateCount && "…");
}
