/**
 * The state that a rehearsal has come to, made ahead of the block. A root depends only on the keys
 * and values (T1), so the block can be written as corrections to it. The nodes that those replace are
 * stored for nothing. See journal/decisions/ordo/ordo-rehearsal.md.
 */

import type { Overlay } from "../sandbox/overlay.js";
import { finish, type Steps } from "../steps.js";
import { cellOf, Edit, type Update } from "../trie/edit.js";
import type { Cell } from "../trie/node.js";
import { findIn, pageNumberOf, type Pages } from "../trie/pages.js";
import { Trie } from "../trie/trie.js";
import { isAsBefore } from "./recordings.js";

/** About what `end` writes. */
const FEW_CORRECTIONS = 32;

export class HeadStart {
  private readonly values: Map<Cell, Cell["value"]>;
  private readonly update: Update;

  constructor(private readonly state: Overlay) {
    const { parent, changes } = state;
    this.values = new Map(changes.map((cell) => [cell, cell.value]));
    this.update = finish(new Edit(parent).applying(changes));
  }

  /** For what the overlay holds by now. Gives nothing if that is too far off to gain. */
  *correcting(): Steps<Update | undefined> {
    const { state, values } = this;
    const { changes, parent } = state;
    const wrong = changes.filter((cell) => !isAsBefore(cell, values.get(cell)));
    for (const cell of values.keys()) if (cell.value === undefined) wrong.push(cell);
    if (wrong.length > FEW_CORRECTIONS + changes.length / 2) return undefined;

    const { root, address, pages } = this.update;
    const find: Pages["find"] = (address, place) => {
      const page = pages.get(pageNumberOf(address));
      if (page) findIn(page, address, place);
      else parent.entries.find(address, place);
    };
    const base = new Trie(root, address, { ...parent.entries, find }, true);
    const corrections = wrong.map((cell) => cellOf(base, cell.key, state.get(cell)));
    const update = yield* new Edit(base).applying(corrections);
    return { ...update, baseAddress: parent.address, pages: new Map([...pages, ...update.pages]) };
  }
}
