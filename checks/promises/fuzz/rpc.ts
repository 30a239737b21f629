// `bin/promises fuzz-rpc`: calls every method with extreme parameters, over HTTP and WebSocket, and
// then abuses the two protocols themselves.

import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { WebSocket } from "ws";
import { Site } from "../../bugs/harness/site.js";
import { say } from "../common/time.js";
import { abuse } from "./abuses.js";
import { client, dice, finish, options, PAYERS, Tally, withoutNumbers } from "./common.js";
import { Requests } from "./requests.js";

const INTERNAL_ERROR = -32603;
const REQUESTS_PER_SOCKET = 200;
const ANSWER_MILLIS = 3000;

const site = await Site.open({ accounts: PAYERS });
const node = site.add(client, { keys: site.keys }).start();
await node.reach(3);
const { methods } = await node.ask("rpc_methods");
const requests = new Requests(site, methods, await node.ask("state_getKeysPaged", "0x", 200));
const outcomes = new Tally();
const end = Date.now() + 1000 * Number(options.seconds);

function goesOn(): boolean {
  return Date.now() < end && node.isRunning;
}

function outcomeOf(method: string, answer: string): string {
  try {
    const { error } = JSON.parse(answer);
    if (error?.code !== INTERNAL_ERROR) return `${error?.code ?? "ok"}`;
    return `${error.code} ${method} ${withoutNumbers(String(error.data)).slice(0, 120)}`;
  } catch {
    return `not JSON: ${method} ${answer.slice(0, 80)}`;
  }
}

async function keepPosting(): Promise<void> {
  while (goesOn()) {
    const { method, body } = requests.next();
    const response = fetch(node.url, { method: "POST", body });
    outcomes.add(outcomeOf(method, await response.then((it) => it.text()).catch(String)));
  }
}

async function keepUsingSockets(): Promise<void> {
  while (goesOn()) {
    const socket = new WebSocket(node.url.replace("http", "ws")).on("error", () => {});
    if (await once(socket, "open").catch(() => false)) await useSocket(socket);
    socket.terminate();
  }
}

async function useSocket(socket: WebSocket): Promise<void> {
  let onAnswer = (_answer?: string) => {};
  socket.on("close", () => onAnswer());
  socket.on("message", (data) => String(data).includes('"subscription"') || onAnswer(String(data)));
  for (let left = REQUESTS_PER_SOCKET; left > 0 && socket.readyState === WebSocket.OPEN; left--) {
    const { method, body } = requests.next();
    const answered = new Promise<string | undefined>((resolve) => (onAnswer = resolve));
    socket.send(dice.chance(0.05) ? `[${body},${requests.next().body},${requests.any()}]` : body);
    const answer = await Promise.race([answered, sleep(ANSWER_MILLIS)]);
    outcomes.add(answer ? outcomeOf(method, answer) : "no answer");
  }
}

setInterval(async () => {
  requests.head = (await node.ask("chain_getBlockHash")) ?? requests.head;
}, 500);
await Promise.all([keepPosting(), keepPosting(), keepUsingSockets(), keepUsingSockets()]);
say("the answers:");
outcomes.print();
await abuse(node, site.strangerAt(0));
finish([node]);
