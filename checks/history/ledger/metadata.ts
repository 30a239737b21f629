// The layout of runtime metadata, in Polkadot's formats 14 and 15.

import { Cursor } from "../scale.js";

type Read = () => unknown;

export function isMetadata(section: Buffer): boolean {
  return Cursor.decode(section, readMetadata) ?? false;
}

function readMetadata(cursor: Cursor): true {
  const all =
    (...parts: Read[]) =>
    () =>
      parts.forEach((read) => read());
  const vec =
    (...parts: Read[]) =>
    () =>
      cursor.vec(all(...parts));
  const tag = (below: number) => () => {
    const value = cursor.number(1);
    cursor.require(value < below);
    return value;
  };
  const oneOf =
    (...kinds: Read[]) =>
    () =>
      kinds[tag(kinds.length)()]();
  const option = (...parts: Read[]) => oneOf(all(), all(...parts));
  const [byte, text] = [tag(256), () => cursor.bytes()];

  cursor.require(cursor.skip(Buffer.from("meta")));
  const [format, types] = [byte(), cursor.count()];
  cursor.require(format === 14 || format === 15);
  const only = (one: number, ...parts: Read[]) => all(...(format === one ? parts : []));
  const type = () => cursor.require(cursor.count() < types);
  const docs = vec(text);
  const fields = vec(option(text), type, option(text), docs);
  const variants = vec(text, fields, byte, docs);
  const array = all(() => cursor.take(4), type);
  const shape = oneOf(fields, variants, type, array, vec(type), tag(15), type, all(type, type));
  for (let id = 0; id < types; id++) {
    cursor.require(cursor.count() === id);
    all(vec(text), vec(text, option(type)), shape, docs)();
  }

  const storage = option(
    text,
    vec(text, tag(2), oneOf(type, all(vec(tag(7)), type, type)), text, docs),
  );
  const [calls, events, errors] = Array(3).fill(option(type));
  const constants = vec(text, type, text, docs);
  const pallets = vec(text, storage, calls, events, constants, errors, byte, only(15, docs));
  const extrinsic = all(
    only(14, type),
    byte,
    only(15, type, type, type, type),
    vec(text, type, type),
  );
  const apis = vec(text, vec(text, vec(text, type), type, docs), docs);
  all(pallets, extrinsic, type, only(15, apis, type, type, type, vec(text, type, text)))();
  return true;
}
