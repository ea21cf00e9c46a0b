/** Draws services as boxes in columns, with callers to the left of what they call. */

import { setAttributes } from "./dom.js";
import { getServiceColor } from "./format.js";

/**
 * @typedef {{name: string, text: string, href: string, isFailing: boolean, isSelected: boolean}} GraphNode
 * @typedef {{client: string, server: string, text: string, weight: number, isFailing: boolean}} GraphEdge
 */

const [boxWidth, boxHeight, columnGap, rowGap, margin] = [220, 44, 80, 14, 24];
const maxNameLength = 24;

/** @param {string} tagName @param {Record<string, string | number>} attributes @param {(Node | string)[]} children */
function createShape(tagName, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  element.append(...children);
  return setAttributes(element, attributes);
}

/**
 * Gives each service its distance from an entry: one without callers or, in a cycle, the earliest of nodes.
 * @param {GraphNode[]} nodes @param {GraphEdge[]} edges
 */
function assignColumns(nodes, edges) {
  const called = new Set(edges.map(({ server }) => server));
  const names = nodes.map(({ name }) => name);
  /** @type {Map<string, number>} */
  const columns = new Map();
  for (const entries of [names.filter((name) => !called.has(name)), ...names.map((name) => [name])]) {
    const queue = entries.filter((name) => !columns.has(name));
    for (const name of queue) columns.set(name, 0);
    for (const name of queue) {
      for (const { server } of edges.filter((edge) => edge.client === name && !columns.has(edge.server))) {
        columns.set(server, (columns.get(name) ?? 0) + 1);
        queue.push(server);
      }
    }
  }
  return columns;
}

/** @param {GraphNode} node @param {{x: number, y: number}} position */
function createBox({ name, text, href, isFailing, isSelected }, { x, y }) {
  const characters = [...(name || "(empty)")];
  const label = characters.slice(0, maxNameLength).join("") + (characters.length > maxNameLength ? "…" : "");
  return createShape("a", { href, transform: `translate(${x} ${y})`, class: isSelected ? "current" : "" },
    createShape("title", {}, name),
    createShape("rect", { width: boxWidth, height: boxHeight, rx: 6, class: "box" }),
    createShape("rect", { x: 8, y: 10, width: 8, height: 8, rx: 2, fill: getServiceColor(name) }),
    createShape("text", { x: 22, y: 18 }, label),
    createShape("text", { x: 8, y: 35, class: `small ${isFailing ? "bad" : "muted"}` }, text));
}

/** @param {GraphEdge} edge @param {{x: number, y: number}} from @param {{x: number, y: number}} to */
function createArrow({ text, weight, isFailing }, from, to) {
  // A call to the same or an earlier column ends on the right side of its server.
  const direction = to.x > from.x ? 1 : -1;
  const [startX, startY] = [from.x + boxWidth, from.y + boxHeight / 2];
  const [endX, endY] = direction > 0 ? [to.x, to.y + boxHeight / 2] : [to.x + boxWidth, to.y + boxHeight / 4];
  const [bend, headX] = [columnGap / 2, endX - 8 * direction];
  return createShape("g", { class: `arrow ${isFailing ? "bad" : "muted"}` },
    createShape("title", {}, text),
    createShape("path", {
      d: `M${startX} ${startY}C${startX + bend} ${startY} ${endX - bend * direction} ${endY} ${headX} ${endY}`,
      "stroke-width": 1 + 3 * Math.sqrt(weight),
    }),
    createShape("polygon", { points: `${endX},${endY} ${headX},${endY - 5} ${headX},${endY + 5}` }));
}

/** @param {GraphNode[]} nodes @param {GraphEdge[]} allEdges Their weights are between 0 and 1. */
export function createServiceGraph(nodes, allEdges) {
  const names = new Set(nodes.map(({ name }) => name));
  const edges = allEdges.filter(({ client, server }) => names.has(client) && names.has(server) && client !== server);
  /** @type {number[]} */
  const rowCounts = [];
  const positions = Object.fromEntries([...assignColumns(nodes, edges)].map(([name, column]) => {
    const row = (rowCounts[column] = (rowCounts[column] ?? 0) + 1) - 1;
    return [name, { x: 1 + column * (boxWidth + columnGap), y: 1 + row * (boxHeight + rowGap) }];
  }));
  return createShape("svg", {
    class: "graph", width: rowCounts.length * (boxWidth + columnGap) - margin,
    height: Math.max(...rowCounts) * (boxHeight + rowGap),
  },
  ...edges.map((edge) => createArrow(edge, positions[edge.client], positions[edge.server])),
  ...nodes.map((node) => createBox(node, positions[node.name])));
}
