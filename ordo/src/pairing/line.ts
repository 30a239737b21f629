/** The connection to a signer (G1), and the signatures that are simply asked for (G9). */

import { isIP } from "node:net";
import { connect } from "node:tls";
import { isDeepStrictEqual } from "node:util";
import type { Key } from "../core/codec/block.js";
import { decode, encode, ensure } from "../core/codec/scale.js";
import { HANDSHAKE_MILLIS, remoteIdentity } from "../network/handshake.js";
import type { Identity } from "../network/identity.js";
import { inFrames, Link } from "../network/link.js";
import { CLIENT, type Node } from "../node/node.js";
import { report } from "../report.js";
import { attentiveMillis, SHARES, type Share } from "../steps.js";
import { SignerMessage } from "./messages.js";

/** No peer is offered this, so a node that gossip sends to its own signer is turned away there. */
const PROTOCOL = "tessera-signer";
const SILENT_UNITS = 3;
const SPARE_BYTES = 2 ** 21;

/** It never waits behind peers, or a busy network would make this node absent (G10). */
class SignerLink extends Link {
  override get share(): Share {
    return SHARES.signer;
  }
}

export class SignerLine {
  private link?: Link;
  /** Nothing is sent on a connection before its Keys. */
  private hasKeys = false;
  /** When its address was known. A slow name server is no silence of the signer's. */
  private foundMillis = Infinity;
  private toldProgress?: object;
  private lastFailure?: string;
  private readonly asked = new Map<number, (signature: Buffer | null) => void>();
  private nextId = 0;

  constructor(
    private readonly node: Node,
    private readonly identity: Identity,
    private readonly receive: (message: SignerMessage, isFirst: boolean) => void,
    private readonly noteEnd: () => void,
  ) {}

  /** At least every T/2. */
  maintain(): void {
    this.toldProgress = undefined;
    this.tellProgress();
    const limit = Math.max(
      SILENT_UNITS * this.node.consensus.slots.U,
      this.hasKeys ? 0 : HANDSHAKE_MILLIS,
    );
    if (!this.link) this.dial();
    else if (Math.min(this.link.silentMillis, attentiveMillis() - this.foundMillis) > limit)
      this.link.close("it fell silent");
  }

  close(): void {
    this.link?.close("stopping");
  }

  send(message: SignerMessage): void {
    this.tellProgress();
    if (!this.node.consensus.diverged) this.write(message);
  }

  /** Unless the last one still holds. */
  tellProgress(): void {
    const { diverged, position, tree } = this.node.consensus;
    const { hash: finalized, slot: finalizedSlot } = tree.finalized.header;
    const progress = { client: CLIENT.name, diverged, ...position, finalized, finalizedSlot };
    if (!isDeepStrictEqual(progress, this.toldProgress))
      this.write({ type: "progress", ...progress });
    this.toldProgress = progress;
  }

  private write(message: SignerMessage): void {
    if (this.hasKeys) this.link!.send(inFrames(encode(SignerMessage, message), 1));
  }

  /** Gives null if the signer refuses, or is lost. */
  async sign(key: Key, message: Buffer): Promise<Buffer | null> {
    if (!this.hasKeys || this.node.consensus.diverged) return null;
    const id = this.nextId++ % 2 ** 32;
    this.send({ type: "sign", id, key, message });
    return new Promise((resolve) => this.asked.set(id, resolve));
  }

  private dial(): void {
    const { host, port, identity } = this.node.config.signer!;
    const socket = connect({
      host,
      port,
      ...this.identity.tls,
      ALPNProtocols: [PROTOCOL],
    }).setNoDelay();
    const link = (this.link = new SignerLink(socket, this.take.bind(this), () => 1));
    this.foundMillis = isIP(host) ? attentiveMillis() : Infinity;
    socket.once("lookup", () => (this.foundMillis = attentiveMillis()));
    socket.on("secureConnect", () => {
      if (remoteIdentity(socket) !== identity) link.close("it is not validator.signer_identity");
    });
    socket.on("close", () => {
      if (link.closedBy !== this.lastFailure)
        report(`no signer at ${host}:${port}: ${link.closedBy}`);
      this.lastFailure = link.closedBy;
      this.node.now();
      if (this.hasKeys) this.noteEnd();
      this.link = undefined;
      this.hasKeys = false;
      for (const id of this.asked.keys()) this.settle(id, null);
    });
  }

  private take(bytes: Buffer): void {
    const { maxBodyBytes } = this.node.store.params;
    ensure(bytes.length <= maxBodyBytes + SPARE_BYTES, "a message is too large");
    const message = decode(SignerMessage, bytes);
    const isFirst = !this.hasKeys;
    ensure(!isFirst || message.type === "keys", "Keys must come first");
    this.hasKeys = true;
    if (isFirst) this.toldProgress = undefined;
    if (message.type === "signed") this.settle(message.id, message.signature);
    else this.receive(message, isFirst);
    if (message.type === "pair") this.lastFailure = undefined;
  }

  private settle(id: number, signature: Buffer | null): void {
    this.asked.get(id)?.(signature);
    this.asked.delete(id);
  }
}
