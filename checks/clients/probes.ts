// Questions for a healthy node: malformed requests, awkward ones, and a hunt for secrets.

import assert from "node:assert/strict";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { readFileSync } from "node:fs";
import { WebSocket } from "ws";
import { CODE } from "./genesis.js";
import { type Hex, ROOT } from "./repository.js";
import { eventually, STACK_TRACE } from "./shell.js";

const [PARSE, REQUEST, METHOD, PARAMS] = [-32700, -32600, -32601, -32602];
const HASH = `0x${"ab".repeat(32)}`;
const EXCERPT = 200;

export interface Subject {
  url: string;
  /** The listener that also has the methods for its operator (spec R4). */
  operatorUrl: string;
  /** Where its pages are, if it has any. */
  pages?: string;
  seed: Hex;
  log(): string;
}

export function request(method: string, ...params: unknown[]): string {
  return JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
}

/** Each text, and the errors that may answer it. */
const MALFORMED: [string, ...number[]][] = [
  ["{", PARSE],
  ["", PARSE, REQUEST],
  [`${request("system_chain")} x`, PARSE],
  ["[".repeat(100_000), PARSE],
  ["[]", REQUEST],
  ["7", REQUEST],
  ["null", REQUEST],
  [`{"jsonrpc":"1.0","id":1,"method":"system_chain"}`, REQUEST],
  [`{"jsonrpc":"2.0","id":1,"method":7}`, REQUEST],
  [`{"jsonrpc":"2.0","id":{},"method":"system_chain"}`, REQUEST],
  [`{"jsonrpc":"2.0","id":1,"method":"chain_getHeader","params":{"at":1}}`, PARAMS, REQUEST],
  ...["nothing", "constructor", "__proto__", "test_skipClock"].map((name): [string, number] => [
    request(name),
    METHOD,
  ]),
  ...[
    request("chain_getBlockHash", -1),
    request("chain_getBlockHash", 1.5),
    request("chain_getBlockHash", "0x"),
    request("chain_getBlockHash", "#1"),
    request("chain_getBlockHash", "0x-1"),
    request("chain_getBlockHash", true),
    request("chain_getHeader", "0x12"),
    request("chain_getHeader", 5),
    request("chain_getBlock", `${HASH}00`),
    request("state_getStorage"),
    request("state_getStorage", "0x1"),
    request("state_getStorage", "0xzz"),
    request("state_getStorage", "12"),
    request("state_getKeysPaged", "0x", 1001),
    request("state_getKeysPaged", "0x", -1),
    request("state_queryStorageAt", "0x00"),
    request("state_getReadProof", [null]),
    request("system_accountNextIndex", "0x12"),
    request("system_accountNextIndex", ""),
    request("system_accountNextIndex", "5GrwvaEF5zXb26Fz9rcQpDWS57CtERHpNehXCPcNoHGKutQZ"),
    request("tessera_justification"),
  ].map((text): [string, number] => [text, PARAMS]),
  [request("state_getStorage", "0x00", HASH), 4002, 4003],
  [request("state_getMetadata", HASH), 4002, 4003],
  [request("author_submitExtrinsic", "0x"), PARAMS, 1010],
  [request("author_submitExtrinsic", "0x00"), 1010],
  [request("author_submitExtrinsic", "0x0800"), PARAMS, 1010],
  [request("author_submitExtrinsic", `0x02001400${"00".repeat(327_680)}`), 1010],
];

const FAR_BLOCK = request("chain_getBlockHash", 2 ** 32);

/** Each text, and what its answer must match. */
const AWKWARD: [string, RegExp][] = [
  [FAR_BLOCK, /"result":null|-32602/],
  [request("chain_getBlockHash", 0), /"result":"0x/],
  [request("chain_getHeader", HASH), /"code":4002/],
  [request("tessera_blockTimes", HASH), /"result":/],
  [request("state_getStorage", "0x"), /"result":null/],
  [request("state_getStorage", `0x${"00".repeat(5_000)}`), /"result":null/],
  [request("state_getKeysPaged", "0x", 0), /"result":\[\]/],
  [request("state_queryStorageAt", []), /"changes":\[\]/],
  [request("system_accountNextIndex", HASH), /"result":0/],
  [`{"jsonrpc":"2.0","id":"é","method":"system_chain"}`, /"id":"é"/],
  [`{"jsonrpc":"2.0","method":"system_chain"}`, /^$/],
  [`[${request("system_chain")},1,${request("nothing")}]`, /^\[(?=.*Tessera)(?=.*32600).*32601/],
];

export async function post(url: string, body: string): Promise<string> {
  const headers = { "content-type": "application/json" };
  return (await fetch(url.replace("ws", "http"), { method: "POST", headers, body })).text();
}

async function resultOf(url: string, method: string, ...params: unknown[]) {
  return JSON.parse(await post(url, request(method, ...params))).result;
}

async function overWebSocket(url: string, text: string): Promise<string> {
  const socket = new WebSocket(url);
  await once(socket, "open");
  socket.send(text);
  const [answer] = await Promise.race([once(socket, "message"), once(socket, "close")]);
  socket.terminate();
  return String(answer);
}

/** Error 4005 says only that finality is late just now, and to ask again (spec R3.1, R3.3). */
async function decided(text: string, ask: () => Promise<string>): Promise<string> {
  if (!text.includes("author_submitExtrinsic") && text !== FAR_BLOCK) return ask();
  for (let tries = 1; ; tries++) {
    const answer = await ask();
    if (!answer.includes('"code":4005') || tries === 10) return answer;
    await sleep(500);
  }
}

function expect(text: string, answer: string, wanted: RegExp): void {
  assert.ok(wanted.test(answer), `${text.slice(0, EXCERPT)} got ${answer.slice(0, EXCERPT)}`);
}

/** Each is named for what it shows. */
export const PROBES: Record<string, (node: Subject) => Promise<void>> = {
  async "refuses malformed requests"({ url }) {
    for (const [text, ...codes] of MALFORMED) {
      const wanted = new RegExp(`"code":(${codes.join("|")})`);
      expect(text, await decided(text, () => post(url, text)), wanted);
      expect(text, await decided(text, () => overWebSocket(url, text)), wanted);
    }
  },

  async "answers awkward ones"({ url }) {
    for (const [text, wanted] of AWKWARD) {
      expect(text, await decided(text, () => post(url, text)), wanted);
    }
  },

  /** Spec R1: an answer within 16 MiB is owed. A larger one may be refused, but not cut short. */
  async "cuts no large answer short"({ url }) {
    const code = await resultOf(url, "state_getStorage", CODE);
    for (const mebibytes of [15, 48]) {
      const keys = Array(Math.floor((mebibytes * 2 ** 20) / code.length)).fill(CODE);
      const answer = await post(url, request("state_queryStorageAt", keys));
      const isWhole = answer.split(code).length === keys.length + 1;
      const isRefused = mebibytes > 16 && /"error":\{/.test(answer);
      assert.ok(isWhole || isRefused, `${mebibytes} MiB got ${answer.slice(0, EXCERPT)}`);
    }
  },

  async "lists every method of the spec, and the operator's only to the operator"(node) {
    const missingAt = async (url: string) => {
      const { methods } = await resultOf(url, "rpc_methods");
      return documentedMethods().filter((name) => !methods?.includes(name));
    };
    assert.deepEqual(await missingAt(node.operatorUrl), []);
    assert.deepEqual(await missingAt(node.url), ["tessera_signingHistory"]);
  },

  async "ends a subscription when asked, once"({ url }) {
    const socket = new WebSocket(url);
    const heard: any[] = [];
    socket.on("message", (text) => heard.push(JSON.parse(String(text))));
    const notices = (id: string) =>
      heard.filter(({ params }) => params?.subscription === id).length;
    async function ask(method: string, ...params: unknown[]) {
      const from = heard.length;
      socket.send(request(method, ...params));
      await eventually(`${method} was answered`, () => heard.slice(from).some(({ id }) => id));
      return heard.slice(from).find(({ id }) => id).result;
    }
    try {
      await once(socket, "open");
      const ended = await ask("chain_subscribeNewHead");
      assert.equal(await ask("chain_unsubscribeNewHead", ended), true);
      assert.equal(await ask("chain_unsubscribeNewHead", ended), false);
      const before = notices(ended);
      const open = await ask("chain_subscribeNewHeads");
      await eventually("a new head came", () => notices(open) > 1);
      assert.equal(notices(ended), before);
    } finally {
      socket.terminate();
    }
  },

  async "shows its seed in no log, answer or page"(node) {
    const shown = [node.log()];
    const url = node.operatorUrl;
    for (const method of (await resultOf(url, "rpc_methods")).methods ?? []) {
      shown.push(await post(url, request(method)));
    }
    for (const page of node.pages ? ["", "metrics", "health"] : []) {
      shown.push(await (await fetch(`${node.pages}/${page}`)).text());
    }
    assert.ok(!shown.some((text) => text.includes(node.seed.slice(2, 34))));
  },

  async "logs no stack trace"(node) {
    assert.doesNotMatch(node.log(), STACK_TRACE);
  },

  /** A block that one client builds and the other rejects may leave no other trace: it is just orphaned. */
  async "logs no rejected block"(node) {
    assert.doesNotMatch(node.log(), /reject/i);
  },
};

function documentedMethods(): string[] {
  const spec = readFileSync(`${ROOT}spec/interfaces/rpc.md`, "utf8");
  const names = [...spec.matchAll(/^\| `([a-z]\w+)/gm)].map(([, name]) => name);
  if (names.length === 0) throw new Error("spec/interfaces/rpc.md has no table of methods");
  const opposites = names.map((name) => name.replace("_subscribe", "_unsubscribe"));
  return [...new Set([...names, ...opposites, "author_unwatchExtrinsic"])];
}
