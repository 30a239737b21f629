/** Finalized blocks that fail before they can be executed, and trying a divergence again (D3). */

import { authorIfPasses } from "../core/execution/schedule.js";
import { Body, isBodyOf, Header } from "../core/codec/block.js";
import { LooseBody } from "../core/codec/malformed.js";
import { encode, tryDecode } from "../core/codec/scale.js";
import type { Justification } from "../core/codec/votes.js";
import { TreeBlock } from "../core/consensus/tree-block.js";
import { describe, report } from "../report.js";
import type { Core } from "./core.js";
import type { Executor } from "./executor.js";
import type { Divergence } from "./records.js";

export class Failures {
  constructor(private readonly node: Core & { executor: Executor }) {}

  /** B3, for a header with no change block between F and itself. */
  passes(header: Header, parent: Header): boolean {
    const { genesis, set } = this.node.consensus;
    return !header.isMalformed && !!authorIfPasses(genesis, set.keys, parent, header);
  }

  /** A valid justification covers this header, which does not pass. Its parent is F or live. */
  takeHeader(header: Header, justification: Justification): void {
    const { consensus, records, store, tree } = this.node;
    if (consensus.expiry.hasExpired || !this.fail(header, "header", justification)) return;
    store.putHeader(tree.header(header.parentHash)!);
    if (header.isMalformed) records.saveMalformed(header.bytes);
    else store.putHeader(header);
  }

  /** A malformed body. Unless its block is final, it is taken as missing. */
  takeBody({ hash }: Header, body: Body): void {
    const { consensus, records, tree } = this.node;
    const block = tree.live.get(hash);
    const marked = block && consensus.marked.find((it) => it.reaches(block));
    if (!marked || !isBodyOf(block.header, body)) return;
    if (this.fail(block.header, "body", tree.marks.get(marked)!)) {
      records.saveMalformed(encode(LooseBody, body));
    }
  }

  /** Returns false if the node has a divergence already, whose records must stay as they are. */
  private fail(header: Header, rule: string, justification: Justification): boolean {
    const { consensus, executor } = this.node;
    if (consensus.failure || consensus.diverged) return false;
    const rejected = new TreeBlock(header);
    const { hash, number, stateRoot: headerRoot } = header;
    executor.rejections.set(rejected, { hash, number, rule, headerRoot, computedRoot: null });
    consensus.failure = { rejected, justification };
    this.node.wake();
    return true;
  }

  /** At a start. Gives nothing if the block no longer fails as it did. */
  async retry(earlier: Divergence): Promise<Divergence | undefined> {
    const { executor, records, store, tree } = this.node;
    const header = store.header(earlier.hash) ?? tryDecode(Header, records.malformed);
    if (!header) return earlier;
    if (earlier.rule === "header" || earlier.rule === "body") {
      const isCured =
        earlier.rule === "header"
          ? this.passes(header, store.header(header.parentHash)!)
          : tryDecode(Body, records.malformed);
      if (!isCured) return earlier;
      tree.add(header, "header");
      return void report(`${describe(header)} now passes, so this node resumes`);
    }
    const divergence = await executor.execute(header);
    if (divergence) return divergence;
    tree.add(header, "valid");
    report(`${describe(header)} is now valid, so this node resumes`);
  }
}
