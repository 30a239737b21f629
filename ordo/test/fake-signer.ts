/** A signer that a test plays, with the partner behind it. */

import { randomBytes } from "node:crypto";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { type TestContext } from "node:test";
import { createServer } from "node:tls";
import { isDeepStrictEqual } from "node:util";
import { draftHeader, sealHeader } from "../src/codec/block.js";
import type { Body, Hash, Header, UnsealedHeader } from "../src/codec/block.js";
import { decode, encode, toHex } from "../src/codec/scale.js";
import { stageOf, voteMessage, type Ballot } from "../src/codec/votes.js";
import { hashOf } from "../src/crypto.js";
import { identityOf, newIdentityKey, remoteIdentity } from "../src/network/identity.js";
import { inFrames, Link } from "../src/network/link.js";
import { SignerMessage, type Answer } from "../src/pairing/messages.js";
import { member, Testnet, until } from "./testnet.js";

export const own = member(0);
export const voteFor = (ballot: Ballot) => {
  return { ...ballot, key: own.key, signature: own.sign(voteMessage(ballot)) };
};

export const hasKeys = ({ keys }: SignerMessage<"wishVote">) => [...keys].length > 0;

export const CONSENT: Answer = { type: "consent" };
export const refusal = (block: Hash, rule: string): Answer => ({ type: "refusal", block, rule });
export const waitFor = (what: "work" | "time" | "block" | "votes" | "better"): Answer => ({
  type: "wait",
  what,
});

/** It holds the first member's key. It answers Sign, and grants wishes while `isGranting`. */
export class FakeSigner {
  readonly identity = identityOf(newIdentityKey());
  heard: SignerMessage[] = [];
  run = toHex(randomBytes(16));
  keys = [own.key];
  trusted = true;
  isGranting = false;
  grantsVotes = true;
  drafts = true;
  isDown = false;
  caller?: string;
  link!: Link;
  /** For what else a test has it answer. */
  answer = (_: SignerMessage) => {};
  private readonly granted = new Map<string, SignerMessage>();

  constructor(private readonly net: Testnet) {}

  private readonly tls = { ...this.identity.tls, ALPNProtocols: ["tessera-signer"] };

  readonly server = createServer({ ...this.tls, requestCert: true }, (socket) => {
    if (!socket.alpnProtocol || this.isDown) return void socket.destroy();
    this.caller = remoteIdentity(socket);
    const take = (bytes: Buffer) => this.take(decode(SignerMessage, bytes));
    this.link = new Link(socket, take, () => 1);
    const keys = this.keys.map((key) => ({ key, trusted: this.trusted }));
    this.send({ type: "keys", genesisHash: this.net.genesis.hash, run: this.run, keys });
    this.tell({});
  });

  send(message: SignerMessage): void {
    this.link.send(inFrames(encode(SignerMessage, message), 1));
  }

  tell(pair: Partial<SignerMessage<"pair">>): void {
    const { drafts } = this;
    this.send({ type: "pair", presence: "both", drafts, bans: [], dispute: "", ...pair });
  }

  /** These two pass on a wish of the partner's, and give its id. */
  wishVote(ballot: Ballot, keys = [own.key]): Hash {
    this.send({ type: "wishVote", ballot, keys });
    return hashOf(voteMessage(ballot));
  }

  wishSeal(unsealed: UnsealedHeader, body: Body = [], key = own.key): Hash {
    const header = draftHeader(unsealed);
    this.send({ type: "wishSeal", key, draft: { header, body } });
    return header.hash;
  }

  answers(id: Hash, expected: Answer) {
    return this.hears("answer", (it) => it.id === id && isDeepStrictEqual(it.answer, expected));
  }

  /** Once, when the node has asked for it. */
  async show(header: Header, body: Body = []): Promise<void> {
    await this.hears("ask", ({ lack }) => lack.type === "block" && lack.hash === header.hash);
    this.send({ type: "show", shown: { type: "block", block: { header, body } } });
  }

  hears<T extends SignerMessage["type"]>(type: T, accepts = (_: SignerMessage<T>) => true) {
    const all = () => this.heard.filter((it) => it.type === type) as unknown as SignerMessage<T>[];
    return until(`it sends ${type}`, () => all().find(accepts));
  }

  private take(message: SignerMessage): void {
    this.heard.push(message);
    this.answer(message);
    if (message.type === "sign") {
      this.send({ type: "signed", id: message.id, signature: own.sign(message.message) });
    } else if (this.isGranting && message.type === "wishVote" && hasKeys(message)) {
      const { setId, round, kind } = message.ballot;
      const vote = voteFor(message.ballot);
      const place = `vote ${setId} ${round} ${stageOf(kind)}`;
      if (this.grantsVotes) this.grant(place, { type: "voted", vote });
    } else if (this.isGranting && message.type === "wishSeal") {
      const header = sealHeader(message.draft.header, own);
      this.grant(`seal ${header.slot}`, { type: "sealed", header });
    }
  }

  /** A node may change its wish. To sign both would be an offence, and cost the key its seat. */
  private grant(place: string, message: SignerMessage): void {
    if (!this.granted.has(place)) this.granted.set(place, message);
    this.send(this.granted.get(place)!);
  }
}

export async function start(
  context: TestContext,
  slotMillis: number,
  { members = 1, pinned = "" } = {},
) {
  const net = new Testnet(members, {
    slotMillis,
    ageMillis: slotMillis,
    hasStake: slotMillis < 1000,
  });
  const signer = new FakeSigner(net);
  await once(signer.server.listen(0, "127.0.0.1"), "listening");
  context.after(() => net.close().then(() => signer.server.close()));
  const address = `127.0.0.1:${(signer.server.address() as AddressInfo).port}`;
  const node = net.add(
    [],
    {},
    {},
    { signer: address, signer_identity: pinned || signer.identity.key },
  );
  return { net, signer, node };
}
