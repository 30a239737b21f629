/** One WebSocket client's subscriptions (R2). Notifications wait their turn, as requests do. */

import { randomBytes } from "node:crypto";
import { types } from "node:util";
import type { WebSocket } from "ws";
import { byteLength } from "../core/codec/scale.js";
import type { Client, Work } from "./clients.js";
import { RpcError } from "./params.js";
import type { Attempt } from "./payments.js";
import type { Reply } from "./reply.js";

/** Roughly what it takes to hold a subscription, and each key that it lists. */
const SUBSCRIPTION_BYTES = 1024;
const KEY_BYTES = 512;

export interface Subscriber {
  readonly client: Client;
  readonly attempt: Attempt;
  /** `result` is called in the client's turn. It may give work to do, or undefined for silence. */
  notifying(result: () => unknown): Work<void>;
  /** Queues that work. The last notification ends the subscription. */
  notify(result: () => unknown, isLast?: boolean): void;
  /** The request's answer waits for this. If it fails, that is the answer, and no notice is sent. */
  opensAfter(condition: Promise<unknown>): void;
}

export interface Topic {
  notification: string;
  unsubscribe?: string;
  /** Returns what to do when the subscription ends. */
  start(subscriber: Subscriber, ...params: unknown[]): () => void;
}

/** What a method or a notification gives is either its result, or the work that leads to it. */
export function* resultOf(given: unknown): Work<unknown> {
  return types.isGeneratorObject(given) ? yield* given as Work<unknown> : given;
}

export class Session {
  private readonly subscriptions = new Map<string, { bytes: number; stop(): void }>();
  /** After a reconnection, libraries still use the old ids, which must then name nothing (R2). */
  private readonly idPrefix = randomBytes(8).toString("hex");
  private nextId = 1;

  constructor(
    private readonly socket: WebSocket,
    private readonly client: Client,
  ) {
    socket.on("error", () => socket.terminate());
    socket.on("close", () => this.subscriptions.forEach((_, id) => this.unsubscribe(id)));
  }

  send(text: string): void {
    this.client.gather();
    this.socket.send(text);
  }

  subscribe({ notification, start }: Topic, params: unknown[], attempt: Attempt, reply: Reply) {
    // Nobody would stop a subscription that began after the close.
    if (this.socket.readyState !== this.socket.OPEN) throw new RpcError("internal", "closed");
    const { client } = this;
    const lists = params.filter(Array.isArray);
    const keys = lists.length > 0 ? lists.flat().filter((key) => typeof key === "string") : [];
    const bytes = SUBSCRIPTION_BYTES + KEY_BYTES * keys.length + byteLength(keys);
    if (!client.clients.subscriptions.fits(client.origin, bytes)) {
      throw new RpcError("full", "this address has too many subscriptions");
    }
    const id = `${this.idPrefix}${this.nextId++}`;
    let answer: string | Promise<string> = id;
    let isRefused = false;
    const send = (text: string) => reply.follow(text, () => isRefused || this.send(text));
    const notifying = (result: () => unknown, isLast = false) =>
      this.notifying(notification, id, send, result, isLast);
    const refuse = (error: unknown) => {
      isRefused = true;
      this.unsubscribe(id);
      throw error;
    };
    const subscriber: Subscriber = {
      client,
      attempt,
      notifying,
      notify: (result, isLast) => client.takeNotification(notifying(result, isLast)),
      opensAfter: (condition) =>
        void (answer = client.presence.whileHere(condition).then(() => id, refuse)),
    };
    this.subscriptions.set(id, { bytes, stop: start(subscriber, ...params) });
    client.clients.subscriptions.take(client.origin, bytes);
    return answer;
  }

  unsubscribe(id: string): boolean {
    const subscription = this.subscriptions.get(id);
    if (!subscription) return false;
    subscription.stop();
    this.client.clients.subscriptions.take(this.client.origin, -subscription.bytes);
    return this.subscriptions.delete(id);
  }

  private *notifying(
    method: string,
    subscription: string,
    send: (text: string) => void,
    give: () => unknown,
    isLast: boolean,
  ) {
    if (!this.subscriptions.has(subscription)) return;
    try {
      const result = yield* resultOf(give());
      if (result === undefined) return;
      const params = { subscription, result };
      send(JSON.stringify({ jsonrpc: "2.0", method, params }));
      if (isLast) this.unsubscribe(subscription);
    } catch (error) {
      if (!(error instanceof RpcError)) throw error;
      // A subscription has no way to report an error, and must not go on with a gap.
      this.socket.terminate();
    }
  }
}
