// Questions for a healthy node: malformed requests, an unmodified polkadot.js, and a hunt for secrets.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { ApiPromise, WsProvider } from "@polkadot/api";
import { CODE } from "../clients/genesis.js";
import { program, ROOT } from "../clients/repository.js";
import type { Cast } from "./cast.js";
import { signed } from "./ledger.js";
import type { Node } from "./network.js";
import type { History } from "./record.js";
import { describe, hasStackTrace, isPlainRefusal, run } from "./shell.js";

const DEADLINE_MILLIS = 30_000;
const QUIET_MILLIS = 1_500;
const [PARSE, REQUEST, METHOD, PARAMS] = [-32700, -32600, -32601, -32602];
/** A block that one client builds and the other rejects may leave no other trace: it is just orphaned. */
export const REJECTION = /.*(reject|invalid).*/i;
const HASH = `0x${"ab".repeat(32)}`;

function request(method: string, ...params: unknown[]): string {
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

/** Each text, and what its answer must match. */
const AWKWARD: [string, RegExp][] = [
  [request("chain_getBlockHash", 2 ** 32), /"result":null|-32602/],
  [request("chain_getBlockHash", 0), /"result":"0x/],
  [request("chain_getHeader", HASH), /"result":null|4002/],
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

export async function probeNode(node: Node, cast: Cast, history: History): Promise<void> {
  const overHttp = async (body: string) => {
    const headers = { "content-type": "application/json" };
    const signal = AbortSignal.timeout(DEADLINE_MILLIS);
    const sent = fetch(node.url.replace("ws", "http"), { method: "POST", headers, body, signal });
    return sent.then((response) => response.text(), String);
  };
  const expect = (text: string, answer: string, wanted: RegExp) => {
    const what = `${node.name} answered ${text.slice(0, 120)} with ${answer.slice(0, 200)}`;
    history.probe("protocol", wanted.test(answer), what);
  };
  for (const [text, ...codes] of MALFORMED) {
    const wanted = new RegExp(`"code":(${codes.join("|")})`);
    expect(text, await overHttp(text), wanted);
    expect(text, await overWebSocket(node.url, text), wanted);
  }
  for (const [text, wanted] of AWKWARD) expect(text, await overHttp(text), wanted);
  await askForTooMuch(node, overHttp, history);

  const outcome = await Promise.race([
    transferWithPolkadotJs(node, cast, history).catch(String),
    sleep(DEADLINE_MILLIS, "no answer"),
  ]);
  history.probe("polkadot.js", outcome === "ExtrinsicSuccess", `${node.name}: ${outcome}`);

  const { methods } = JSON.parse(await overHttp(request("rpc_methods"))).result;
  for (const name of documentedMethods()) {
    history.probe("protocol", methods.includes(name), `${node.name} does not list ${name}`);
  }
  await unsubscribe(node, history);
  const answers = await Promise.all(methods.map((name: string) => overHttp(request(name))));
  await huntSecrets(node, answers, history);
  await refuseTheFolder(node, history);
}

/** Spec R1: an answer within 16 MiB is owed. A larger one may be refused, but not cut short. */
async function askForTooMuch(
  node: Node,
  post: (body: string) => Promise<string>,
  history: History,
) {
  const code = program(2);
  for (const mebibytes of [15, 48]) {
    const keys = Array(Math.floor((mebibytes * 2 ** 20) / code.length)).fill(CODE);
    const answer = await post(request("state_queryStorageAt", keys));
    const isWhole = answer.split(code).length === keys.length + 1;
    const isRefused = mebibytes > 16 && /"error":\{/.test(answer);
    const what = `${node.name} answered for ${mebibytes} MiB with ${answer.slice(0, 200)}`;
    history.probe("protocol", isWhole || isRefused, what);
  }
}

function documentedMethods(): string[] {
  const spec = readFileSync(`${ROOT}spec/rpc.md`, "utf8");
  const names = [...spec.matchAll(/^\| `(\w+)/gm)].map(([, name]) => name);
  if (names.length === 0) throw new Error("spec/rpc.md has no table of methods");
  const opposites = names.map((name) => name.replace("_subscribe", "_unsubscribe"));
  return [...new Set([...names, ...opposites, "author_unwatchExtrinsic"])];
}

async function unsubscribe(node: Node, history: History): Promise<void> {
  let heard = 0;
  const id = (await node.connection?.subscribe("chain_subscribeNewHead", [], () => heard++))
    ?.result;
  const first = await node.ask("chain_unsubscribeNewHead", id);
  const second = await node.ask("chain_unsubscribeNewHead", id);
  const before = heard;
  await sleep(QUIET_MILLIS);
  const what = `${node.name} unsubscribed with ${first}, then ${second}, and sent ${heard - before} more`;
  history.probe("protocol", first === true && second === false && heard === before, what);
}

function overWebSocket(url: string, text: string): Promise<string> {
  const socket = new WebSocket(url);
  return new Promise<string>((resolve) => {
    socket.onopen = () => socket.send(text);
    socket.onmessage = (event) => resolve(event.data);
    socket.onclose = () => resolve("a closed socket");
    setTimeout(resolve, DEADLINE_MILLIS, "nothing");
  }).finally(() => socket.close());
}

async function transferWithPolkadotJs(node: Node, cast: Cast, history: History): Promise<string> {
  const { guest, authority } = cast;
  const api = await ApiPromise.create({ provider: new WsProvider(node.url), noInitWarn: true });
  const transfer = await api.tx.balances.transferKeepAlive(authority.id, 1).signAsync(guest.pair);
  const deed = { op: "transfer", to: authority.id, amount: 1 } as const;
  const order = { nonce: transfer.nonce.toNumber(), tip: 0, deed };
  history.add({ ...signed(api.genesisHash.toHex(), guest, order), hex: transfer.toHex() });
  return new Promise<string>((resolve, reject) => {
    transfer
      .send(
        ({ isFinalized, events }) =>
          void (isFinalized && resolve(`${events.at(-1)?.event.method}`)),
      )
      .catch(reject);
  }).finally(() => api.disconnect());
}

async function huntSecrets(node: Node, answers: string[], history: History): Promise<void> {
  const log = node.log();
  history.probe("logs", !REJECTION.test(log), `${node.name} logged: ${REJECTION.exec(log)}`);
  history.probe("logs", !hasStackTrace(log), `${node.name} logged a stack trace`);
  const shown = [log, ...answers];
  for (const page of node.client === "kestrel" ? ["", "metrics", "health"] : []) {
    const response = await fetch(`http://127.0.0.1:${node.port + 2}/${page}`);
    history.probe("protocol", response.ok, `${node.name} gave ${response.status} for /${page}`);
    shown.push(await response.text());
  }
  for (const seed of node.plan.seeds) {
    const isShown = shown.some((text) => text.includes(seed.slice(2, 34)));
    history.probe("secrets", !isShown, `${node.name} shows a seed`);
  }
}

/** Nothing else may use the folder of a running node. The story's checks show that it came to no harm. */
async function refuseTheFolder(node: Node, history: History): Promise<void> {
  const intrusions = [["run"], ["init"]];
  if (node.plan.seeds.length) intrusions.push(["history", "export", "--file", "taken.json"]);
  if (node.client === "kestrel") intrusions.push(["join"]);
  const intrude = async (words: string[]) => {
    const command = [node.client, ...words, "--config", node.config];
    const exit = await run(node.folder, command, "", DEADLINE_MILLIS);
    history.probe("commands", isPlainRefusal(exit), describe(command, exit));
  };
  await Promise.all(intrusions.map(intrude));
}
