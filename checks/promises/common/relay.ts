import { connect, createServer, type Socket } from "node:net";
import { Port } from "./layout.js";

/** Carries all bytes between nodes. A cut holds them silently, and they are lost if their sender dies meanwhile. */
export class Relay {
  private readonly pumps = new Set<() => void>();

  constructor(
    hosts: string[],
    private readonly isOpen: (from: string, to: string) => boolean,
  ) {
    for (const to of hosts) {
      createServer({ noDelay: true }, (caller) => {
        const from = caller.remoteAddress!;
        if (!hosts.includes(from)) return caller.destroy();
        const callee = connect({ host: to, port: Port.Peers, localAddress: from, noDelay: true });
        this.carry(caller, callee, from, to);
        this.carry(callee, caller, to, from);
      }).listen(Port.Relay, to);
    }
  }

  /** Passes on what was held, wherever the way is now open. */
  flush(): void {
    this.pumps.forEach((pump) => pump());
  }

  private carry(source: Socket, sink: Socket, from: string, to: string): void {
    const held: Buffer[] = [];
    const pump = () => {
      if (!this.isOpen(from, to)) return;
      for (const chunk of held.splice(0)) sink.write(chunk);
      if (!source.destroyed) return;
      sink.destroySoon();
      this.pumps.delete(pump);
    };
    this.pumps.add(pump);
    source.on("error", () => {});
    source.on("data", (chunk) => {
      held.push(chunk);
      pump();
    });
    source.on("close", () => {
      held.length = 0;
      pump();
    });
  }
}
