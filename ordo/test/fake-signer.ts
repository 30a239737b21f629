/** A signer that a test plays, with the partner behind it. */

import { randomBytes } from "node:crypto";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { type TestContext } from "node:test";
import { createServer } from "node:tls";
import { isDeepStrictEqual } from "node:util";
import { draftHeader, sealHeader, ZERO_CHALLENGE } from "../src/core/codec/block.js";
import type { Body, Challenge, Hash, Header, UnsealedHeader } from "../src/core/codec/block.js";
import { decode, encode, toHex } from "../src/core/codec/scale.js";
import { stageOf, voteMessage, type Ballot } from "../src/core/codec/votes.js";
import { hashOf } from "../src/core/crypto.js";
import { remoteIdentity } from "../src/network/handshake.js";
import { identityOf, newIdentityKey } from "../src/network/identity.js";
import { inFrames, Link } from "../src/network/link.js";
import { SignerMessage, type Answer } from "../src/pairing/messages.js";
import { KEYS_OFFER } from "../src/pairing/pairing.js";
import { ClaimSecret } from "../src/core/signing/claim.js";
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

export const newRun = () => toHex(Buffer.concat([Buffer.from("signer\x03"), randomBytes(9)]));

/** The signer's side of G13, for a node with no partner. */
class FakeTerms {
  run = "";
  covered = ZERO_CHALLENGE;
  claims: Challenge[] = [];
  /** The Reads that it has yet to answer, while it holds them back. */
  held?: SignerMessage<"read">[];

  constructor(
    private readonly signer: FakeSigner,
    readonly secret: ClaimSecret,
  ) {}

  tell(): void {
    const { run, covered, claims } = this;
    const terms = [{ key: own.key, term: ZERO_CHALLENGE, claims, covered }];
    this.signer.send({ type: "terms", run, terms });
  }

  release(): void {
    const { held = [] } = this;
    this.held = undefined;
    for (const read of held) this.answer(read);
  }

  answer(message: SignerMessage): void {
    const { secret, signer } = this;
    if (message.type === "progress") {
      // Or a node that waits for a Read would hear nothing, and close the connection.
      signer.repeatPair();
    } else if (message.type === "start" && message.run !== KEYS_OFFER) {
      this.run = toHex(randomBytes(6));
      this.tell();
    } else if (message.type === "draw") {
      const { key, base, withdraw } = message;
      const claim = secret.claim(base, this.run);
      this.claims.push(claim);
      signer.send({
        type: "drawn",
        key,
        withdraw,
        value: withdraw ? secret.withdrawal(claim) : claim,
      });
    } else if (message.type === "read" && this.held) {
      this.held.push(message);
    } else if (message.type === "read") {
      const counted = message.values
        .filter((value) => secret.isClaim(value))
        .map((claim) => ({ key: own.key, claim }));
      signer.send({ type: "counted", id: message.id, counted });
    }
  }
}

/** It holds the first member's key. It answers Sign, and grants wishes while `isGranting`. */
export class FakeSigner {
  readonly identity = identityOf(newIdentityKey());
  heard: SignerMessage[] = [];
  run = newRun();
  keys = [own.key];
  trusted = true;
  isGranting = false;
  grantsVotes = true;
  drafts = true;
  isDown = false;
  caller?: string;
  link!: Link;
  readonly terms: FakeTerms;
  answer = (message: SignerMessage) => this.terms.answer(message);
  private pair: Partial<SignerMessage<"pair">> = {};
  private readonly granted = new Map<string, SignerMessage>();

  constructor(private readonly net: Testnet) {
    this.terms = new FakeTerms(this, new ClaimSecret(own, net.genesis.hash));
  }

  private readonly tls = { ...this.identity.tls, ALPNProtocols: ["tessera-signer"] };

  readonly server = createServer({ ...this.tls, requestCert: true }, (socket) => {
    if (!socket.alpnProtocol || this.isDown) return void socket.destroy();
    this.caller = remoteIdentity(socket);
    const take = (bytes: Buffer) => this.take(decode(SignerMessage, bytes));
    this.link = new Link(socket, take, () => 1);
    this.tellKeys();
    this.tell({});
  });

  tellKeys(): void {
    const keys = this.keys.map((key) => ({ key, trusted: this.trusted }));
    this.send({ type: "keys", genesisHash: this.net.genesis.hash, run: this.run, keys });
  }

  send(message: SignerMessage): void {
    this.link.send(inFrames(encode(SignerMessage, message), 1));
  }

  tell(pair: Partial<SignerMessage<"pair">>): void {
    const { drafts } = this;
    this.pair = pair;
    this.send({ type: "pair", presence: "both", drafts, bans: [], dispute: "", ...pair });
  }

  repeatPair(): void {
    this.tell(this.pair);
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
