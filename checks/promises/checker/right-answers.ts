import { isDeepStrictEqual } from "node:util";
import type { Hex } from "../../history/scale.js";
import { ITEMS_PREFIX, NUMBER_KEY } from "../common/program.js";
import type { Line } from "../common/record.js";
import type { Block, Blocks } from "./blocks.js";
import { provenValue } from "./proofs.js";

export type Pair = [key: Hex, value: Hex | null];

/** Holds answers against the model's state at one block, which must be known. */
export class RightAnswers {
  constructor(
    private readonly blocks: Blocks,
    private readonly modelledAccounts: Set<Hex>,
  ) {}

  hasPairs({ state }: Block, pairs: Pair[]): boolean {
    return pairs.every(
      ([key, value]) => !this.isModelled(key) || (state!.values.get(key) ?? null) === value,
    );
  }

  gives(block: Block, line: Line): boolean {
    const { method, params, result } = line;
    switch (method) {
      case "state_getStorage":
        return this.hasPairs(block, [[params[0], result]]);
      case "state_queryStorageAt": {
        const [{ block: hash, changes }] = result;
        const keys = changes.map(([key]: Pair) => key);
        const isAsAsked = hash === block.hash && isDeepStrictEqual(keys, params[0]);
        return isAsAsked && this.hasPairs(block, changes);
      }
      case "state_getKeysPaged": {
        const keys = [...block.state!.values.keys()].filter((key) => key.startsWith(params[0]));
        return isDeepStrictEqual(result, keys.sort().slice(0, params[1]));
      }
      case "state_getRuntimeVersion":
      case "state_runtimeVersion":
        return result.specVersion === block.state!.version;
      case "state_getReadProof":
        return result.at === block.hash && this.proves(block, result.proof, params[0]);
      case "chain_getBlockHash": {
        const number = params[0] ?? block.number;
        const ancestor = this.blocks.ancestor(block, number);
        return result === (ancestor?.number === number ? ancestor!.hash : null);
      }
      default:
        return (this.blocks.shownIn(line) ?? block) === block;
    }
  }

  private proves(block: Block, proof: Hex[], keys: Hex[]): boolean {
    try {
      const pairs = keys.map((key): Pair => [key, provenValue(block.root, proof, key)]);
      return this.hasPairs(block, pairs);
    } catch {
      return false;
    }
  }

  private isModelled(key: Hex): boolean {
    return key === NUMBER_KEY || this.modelledAccounts.has(key) || key.startsWith(ITEMS_PREFIX);
  }
}
