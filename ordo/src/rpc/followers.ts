/**
 * The subscriptions that follow the chain (R2). An event costs one job for each client, and the
 * client's address pays for going through its subscriptions (R4).
 */

import type { Header } from "../core/codec/block.js";
import type { Justification } from "../core/codec/votes.js";
import type { Node } from "../node/node.js";
import type { Client, Work } from "./clients.js";
import type { Subscriber } from "./session.js";

/** Each gives the result of a notification. */
interface Follower {
  head?(head: Header): unknown;
  finalized?(header: Header): unknown;
  justified?(justification: Justification): unknown;
}

interface News {
  head?: Header;
  finalized?: Header[];
  justification?: Justification;
}

/** `since` is how many events there had been when it began. It hears only of later ones. */
type Following = { subscriber: Subscriber; follower: Follower; since: number };

export class Followers {
  private readonly byClient = new Map<Client, Set<Following>>();
  private events = 0;
  /** S9: these are silent until the node answers clients, and then begin with the state of things. */
  private readonly waiting = new Set<Following>();

  constructor(private readonly node: Node) {
    node.on("head", ({ head }) => node.consensus.answersClients && this.publish({ head }));
    node.on("finalized", (finalized, justification) => {
      this.publish({ finalized, justification });
      this.beginWaiting(justification);
    });
    node.on("changed", () => this.beginWaiting());
  }

  /** Returns what ends the subscription. */
  add(subscriber: Subscriber, follower: Follower): () => void {
    const { client } = subscriber;
    const following = { subscriber, follower, since: Infinity };
    const all = this.byClient.get(client) ?? new Set();
    this.byClient.set(client, all.add(following));
    this.waiting.add(following);
    this.beginWaiting();
    return () => {
      this.waiting.delete(following);
      if (all.delete(following) && all.size === 0) this.byClient.delete(client);
    };
  }

  private beginWaiting(justification?: Justification): void {
    const { consensus, told } = this.node;
    if (this.waiting.size === 0 || !consensus.answersClients) return;
    const now = { head: told.head, finalized: [told.finalized], justification };
    for (const following of this.waiting) {
      following.since = this.events;
      following.subscriber.client.takeNotification(telling(following, now));
    }
    this.waiting.clear();
  }

  private publish(news: News): void {
    const event = ++this.events;
    for (const [client, all] of this.byClient) client.takeEvent(tellingAll(all, event, news));
  }
}

function* tellingAll(all: Set<Following>, event: number, news: News): Work<void> {
  for (const following of all) {
    if (following.since < event) yield* telling(following, news);
    yield 0;
  }
}

function* telling({ subscriber, follower }: Following, news: News): Work<void> {
  const { head, finalized = [], justification } = news;
  if (head) yield* subscriber.notifying(() => follower.head?.(head));
  for (const header of follower.finalized ? finalized : []) {
    yield* subscriber.notifying(() => follower.finalized!(header));
    yield 0;
  }
  if (justification) yield* subscriber.notifying(() => follower.justified?.(justification));
}
