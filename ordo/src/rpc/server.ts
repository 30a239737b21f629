/** JSON-RPC 2.0 over WebSocket and HTTP POST (R1), on a port for all and one for the operator (R4). */

import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import type { Duplex } from "node:stream";
import { WebSocketServer } from "ws";
import { PrunedState } from "../chain/states.js";
import { byteLength } from "../core/codec/scale.js";
import { DiskFault, replaceFile } from "../disk.js";
import { formatAddress } from "../network/addresses.js";
import type { Config } from "../node/config.js";
import type { Node } from "../node/node.js";
import { report } from "../report.js";
import { admit, isAllowed } from "./access.js";
import { Clients, type Client, type Work } from "./clients.js";
import { answerTo, isId, parseKeepingIds } from "./ids.js";
import { textOf } from "./json.js";
import { MAX_ANSWER_BYTES, methods, operatorMethods, type Methods } from "./methods.js";
import { RpcError } from "./params.js";
import { foresee, submit, type Attempt } from "./payments.js";
import { closeWith, Pipelines } from "./pipelines.js";
import { Reply } from "./reply.js";
import { resultOf, Session } from "./session.js";
import { Submitted } from "./submitted.js";
import { topics } from "./subscriptions.js";
import { readPastOffers, Request } from "./upgrades.js";
import { Lacking, Postponed, Suspended, Waits } from "./waits.js";

const MAX_REQUEST_BYTES = 2 ** 24;
const MAX_BATCH = 4096;
/** Of one WebSocket message. Each is held apart until the last has come. */
const MAX_FRAGMENTS = 4096;
/** So many chunks of a body become one, since each costs far more than its bytes may. */
const JOINED_CHUNKS = 256;
/** Of the keys and values in a request, which is parsed in one step. A full batch has 64 a call. */
const MAX_ITEMS = 2 ** 18;
/** Roughly what it takes to hold one of those or an HTTP header, and an HTTP exchange. */
const ITEM_BYTES = 64;
const EXCHANGE_BYTES = 4096;
/** And a call that waits. */
const POSTPONED_BYTES = 2048;

/** R3.2: how long a call may wait for the node to catch up, and how often a WebSocket is pinged. */
const CATCH_UP_MILLIS = 20_000;
const PING_MILLIS = 20_000;
/** R3.3: how long a request may wait for a block. */
const BLOCK_MILLIS = 2000;

interface Caller extends Attempt {
  client: Client;
  session?: Session;
  cameMillis: number;
  /** Of the answers so far, if it is one call of a batch. */
  batch?: { bytes: number };
}

/** A promise holds up this request's answer, and no other. */
type Handler = (params: unknown[], caller: Caller, reply: Reply) => unknown;
/** Nothing for a notification. */
type Text = string | undefined;
type Answer = Text | Promise<Text>;

function respond(client: Client, response: ServerResponse, answer = ""): void {
  if (!response.socket) {
    const { length } = answer;
    client.queuedBytes += length;
    response.once("socket", () => {
      client.queuedBytes -= length;
      client.noteReading();
    });
  }
  response.writeHead(answer ? 200 : 204, { "content-type": "application/json" }).end(answer);
}

export class RpcServer {
  private readonly clients: Clients;
  private readonly open: Listener;
  private readonly operators: Listener;

  constructor(
    private readonly node: Node,
    maxConnections?: number,
  ) {
    this.clients = new Clients(maxConnections);
    const waits = new Waits(node);
    const common = handlersOf(node);
    const reserved = Object.entries(operatorMethods(node)).map(asHandler);
    this.open = new Listener(node, this.clients, waits, common, (it) => isAllowed(it, node.config));
    this.operators = new Listener(
      node,
      this.clients,
      waits,
      [...common, ...reserved],
      (it) => it.headers.origin === undefined && isAllowed(it, node.config),
    );
  }

  async start(): Promise<void> {
    const { rpc, operatorRpc, data } = this.node.config;
    const { address, port } = await this.operators.listen(operatorRpc);
    await replaceFile(join(data, "operator-address"), `${formatAddress(address, port)}\n`);
    await this.open.listen(rpc);
  }

  stop(): void {
    this.open.close();
    this.operators.close();
    this.clients.stop();
  }
}

function asHandler([name, method]: [string, Methods[string]]): [string, Handler] {
  function* handler(params: unknown[], caller: Caller): Work<unknown> {
    const { cameMillis, client, postponed, waits } = caller;
    try {
      return yield* resultOf(
        postponed instanceof Suspended ? postponed.resume() : method(...params),
      );
    } catch (error) {
      if (error instanceof PrunedState) throw new RpcError("pruned", error.message);
      if (!(error instanceof Lacking)) throw error;
      const leftMillis = cameMillis + BLOCK_MILLIS - performance.now();
      if (leftMillis <= 0 || !waits.haveRoomFor(client.origin)) return error.giveUp();
      throw new Postponed(waits.forBlock(client, error.hasCome, leftMillis));
    }
  }
  return [name, handler];
}

function handlersOf(node: Node): Map<string, Handler> {
  const handlers = new Map(Object.entries(methods(node)).map(asHandler));
  handlers.set("author_submitExtrinsic", ([it], caller) => submit(node, caller, it).confirmed);
  for (const [name, topic] of Object.entries(topics(node))) {
    const unsubscribe = topic.unsubscribe ?? name.replace("subscribe", "unsubscribe");
    handlers.set(name, (params, caller, reply) =>
      needs(caller.session).subscribe(topic, params, caller, reply),
    );
    handlers.set(unsubscribe, ([id], { session }) =>
      needs(session).unsubscribe(isId(id) ? String(id) : ""),
    );
  }
  for (const name of ASKED_ON_CONNECTING)
    handlers.set(name, patient(node, name, handlers.get(name)!));
  return handlers;
}

/** A subscription waits in any case. */
const ASKED_ON_CONNECTING = ["state_getRuntimeVersion", "state_getMetadata", "state_call"];

/** R3.2: a stock library never recovers from a refusal as it connects, but it waits, and reconnects. */
function patient({ consensus }: Node, name: string, handler: Handler): Handler {
  return function* (params, caller, reply) {
    const { client, session, batch, postponed, waits } = caller;
    const isListed = name !== "state_call" || String(params[0]).startsWith("Metadata_");
    try {
      return yield* resultOf(handler(params, caller, reply));
    } catch (error) {
      const isTooSoon = error instanceof RpcError && error.kind === "catchingUp";
      if (!isTooSoon || !isListed || !session || batch) throw error;
      if (!postponed)
        throw new Postponed(
          waits.until(client.presence, () => consensus.answersClients, CATCH_UP_MILLIS),
        );
      client.socket.destroy();
    }
  };
}

class Listener {
  private readonly http = createServer({ IncomingMessage: Request }, (request, response) =>
    this.post(request, response),
  );
  private readonly sockets = new WebSocketServer({
    noServer: true,
    maxPayload: MAX_REQUEST_BYTES,
    maxFragments: MAX_FRAGMENTS,
  });
  private readonly handlers: Map<string, Handler>;

  constructor(
    private readonly node: Node,
    private readonly clients: Clients,
    private readonly waits: Waits,
    handlers: Iterable<[string, Handler]>,
    private readonly allows: (request: IncomingMessage) => boolean,
  ) {
    this.handlers = new Map(handlers);
    this.handlers.set("rpc_methods", () => ({ methods: [...this.handlers.keys()].sort() }));
    // Otherwise a client that has shut its sending side loses any answer that takes a moment.
    Object.assign(this.http, { httpAllowHalfOpen: true });
    // The server reads each connection through its intake, and not as fast as the bytes come.
    const [serve] = this.http.listeners("connection");
    this.http.removeAllListeners("connection");
    this.http.on("connection", (socket) => {
      const { intake } = this.clients.add(socket);
      serve.call(this.http, intake);
      readPastOffers(intake);
    });
    const pipelines = new Pipelines(this.http);
    this.http.on("upgrade", (request, stream, head) =>
      pipelines.afterAnswers(stream, () => this.upgrade(request, stream, head)),
    );
  }

  private upgrade(request: IncomingMessage, stream: Duplex, head: Buffer): void {
    if (!this.allows(request)) return closeWith(stream, 403);
    this.sockets.handleUpgrade(request, stream, head, (socket) => {
      const client = this.clients.get(request.socket);
      if (!client) return socket.terminate();
      const connection = { origin: client.origin, submitted: new Submitted() };
      const session = new Session(socket, client);
      // Proxies close a quiet connection.
      const pinger = setInterval(() => socket.ping(), PING_MILLIS).unref();
      socket.on("close", () => clearInterval(pinger));
      const send = (answer?: string) => answer && session.send(answer);
      socket.on("message", (data: Buffer) => {
        const caller = {
          client,
          waits: this.waits,
          connection,
          session,
          cameMillis: performance.now(),
        };
        client.takeRequest(data.length, this.answering([data], send, caller), () =>
          foresee(this.node, caller, data),
        );
      });
    });
  }

  async listen(address: Config["rpc"]): Promise<AddressInfo> {
    await once(this.http.listen(address), "listening");
    this.http.on("error", (error) => report(`cannot accept a client: ${error.message}`));
    return this.http.address() as AddressInfo;
  }

  close(): void {
    this.http.close();
  }

  private post(request: IncomingMessage, response: ServerResponse): void {
    if (!admit(request, response, this.allows(request))) return;
    const client = this.clients.get(request.socket);
    if (!client) return;
    const chunks: Buffer[] = [];
    let [bytes, joined] = [0, 0];
    request.on("data", (chunk: Buffer) => {
      bytes += chunk.length;
      client.notePiece();
      if (bytes <= MAX_REQUEST_BYTES) chunks.push(chunk);
      else if (!response.writableEnded) response.writeHead(413, { connection: "close" }).end();
      if (chunks.length === joined + JOINED_CHUNKS)
        joined = chunks.push(Buffer.concat(chunks.splice(joined)));
    });
    request.on("end", () => {
      if (response.writableEnded) return;
      const { rawHeaders, url = "" } = request;
      bytes += EXCHANGE_BYTES + ITEM_BYTES * rawHeaders.length + byteLength([url, ...rawHeaders]);
      const send = (answer?: string) => respond(client, response, answer);
      const connection = { origin: client.origin, submitted: new Submitted() };
      client.takeRequest(
        bytes,
        this.answering(chunks, send, {
          client,
          waits: this.waits,
          connection,
          cameMillis: performance.now(),
        }),
      );
    });
  }

  private *answering(chunks: Buffer[], send: (answer?: string) => void, caller: Caller) {
    if (this.clients.hasLongQueue) {
      const millis = performance.now() - caller.cameMillis;
      caller.delay = { millis, others: caller.client.unbegun.count };
    }
    const reply = new Reply(caller.client);
    const answer = yield* this.handling(
      textOf(chunks.length === 1 ? chunks.pop()! : Buffer.concat(chunks.splice(0))),
      caller,
      reply,
    );
    const deliver = (text: Text) => {
      send(text);
      reply.noteSent();
    };
    return answer instanceof Promise ? answer.then(deliver) : deliver(answer);
  }

  private *handling(text: string, caller: Caller, reply: Reply): Work<Answer> {
    const items = countItems(text);
    if (items > MAX_ITEMS) return failure(null, new RpcError("request", "it has too many items"));
    // The budget must cover what the text becomes, before it does.
    yield ITEM_BYTES * items;
    let request: unknown;
    try {
      request = parseKeepingIds(text);
    } catch {
      return failure(null, new RpcError("parse"));
    }
    if (!Array.isArray(request)) return yield* this.calling(request, caller, reply);
    if (request.length === 0 || request.length > MAX_BATCH) {
      return failure(null, new RpcError("request", `a batch has 1 to ${MAX_BATCH} calls`));
    }
    const batch = { bytes: 0 };
    const answers: Answer[] = [];
    for (const one of request) {
      answers.push(yield* this.counting(one, { ...caller, batch }, reply));
      yield 0;
    }
    const waits = answers.some((answer) => answer instanceof Promise);
    return waits ? Promise.all(answers).then(asBatch) : asBatch(answers as Text[]);
  }

  /** A batch's answers are held until its last, though they be made after a wait. */
  private *counting(request: unknown, caller: Caller, reply: Reply): Work<Answer> {
    const answer =
      caller.batch && caller.batch.bytes > MAX_ANSWER_BYTES
        ? failure(request, new RpcError("internal", "the batch is too large"))
        : yield* this.calling(request, caller, reply);
    if (caller.batch && typeof answer === "string") {
      caller.batch.bytes += answer.length;
      reply.hold(answer);
    }
    return answer;
  }

  /** A call with no id is a notification, which gets no answer. */
  private *calling(request: unknown, caller: Caller, reply: Reply): Work<Answer> {
    const { jsonrpc, id, method, params } = (request ?? {}) as Record<string, unknown>;
    if (jsonrpc !== "2.0" || typeof method !== "string" || (id != null && !isId(id))) {
      return failure(request, new RpcError("request"));
    }
    const succeed = (result: unknown) =>
      id === undefined ? undefined : answerTo(request, "result", result ?? null);
    const fail = (error: unknown) => {
      if (error instanceof DiskFault) throw error;
      const known = error instanceof RpcError ? error : new RpcError("internal", `${error}`);
      return id === undefined ? undefined : failure(request, known);
    };
    try {
      const handler = this.handlers.get(method);
      if (!handler) throw new RpcError("method");
      const list = params ?? [];
      if (!Array.isArray(list)) throw new RpcError("params", "expected a list");
      const given = list.map((param) => param ?? undefined);
      const result = yield* resultOf(handler(given, caller, reply));
      if (!(result instanceof Promise)) return succeed(result);
      return caller.client.presence.whileHere(result).then(succeed, fail);
    } catch (error) {
      if (!(error instanceof Postponed)) return fail(error);
      const again = this.counting(request, { ...caller, postponed: error }, reply);
      const { client } = caller;
      const answer = error.waitOut(client.presence).then(async () => await client.takeAgain(again));
      yield POSTPONED_BYTES;
      return answer;
    }
  }
}

function asBatch(answers: Text[]): Text {
  const given = answers.filter(Boolean);
  return given.length > 0 ? `[${given.join(",")}]` : undefined;
}

/** At least as many as the keys and values in this JSON. It stops once there are too many. */
function countItems(text: string): number {
  const marks = /[[{,:]/g;
  let count = 0;
  while (count <= MAX_ITEMS && marks.test(text)) count++;
  return count;
}

function needs(session?: Session): Session {
  if (!session) throw new RpcError("method", "subscriptions need a WebSocket");
  return session;
}

function failure(request: unknown, error: RpcError): string {
  return answerTo(request, "error", error);
}
