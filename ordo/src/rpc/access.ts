/** Which web pages and host names are served (R4). */

import type { IncomingMessage, ServerResponse } from "node:http";
import { isIP } from "node:net";
import { isLoopback } from "../network/addresses.js";
import type { Config } from "../node/config.js";

function hostIn(url: string): string {
  return URL.canParse(url) ? new URL(url).hostname.replace(/^\[|\]$/g, "") : "";
}

/** R4: a web page can reach this port from the operator's own browser, under a name of its own. */
export function isAllowed(
  { headers: { origin, host = "localhost" } }: IncomingMessage,
  config: Config,
) {
  const lists = (list: string[], ...names: string[]) =>
    list.some((it) => it === "*" || names.includes(it.toLowerCase()));
  const [page, name] = [hostIn(origin ?? "http://localhost"), hostIn(`http://${host}`)];
  return (
    (page === "localhost" || isLoopback(page) || lists(config.rpcOrigins, origin!)) &&
    (name === "localhost" || isIP(name) > 0 || lists(config.rpcHosts, name, host))
  );
}

/** Says whether the request is a call to serve. It answers any other itself. */
export function admit(
  { method, headers }: IncomingMessage,
  response: ServerResponse,
  mayCall: boolean,
): boolean {
  if (!mayCall) {
    response.writeHead(403).end("Refused: see rpc.origins and rpc.hosts\n");
    return false;
  }
  // A browser first asks whether a page may post, and shows it only answers that name it.
  if (headers.origin) response.setHeader("access-control-allow-origin", headers.origin);
  if (method === "POST") return true;
  const permission = {
    "access-control-allow-methods": "POST",
    "access-control-allow-headers": headers["access-control-request-headers"] ?? "content-type",
  };
  if (method === "OPTIONS") response.writeHead(204, permission).end();
  else response.writeHead(405, { allow: "OPTIONS, POST" }).end();
  return false;
}
