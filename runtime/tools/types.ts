// Builds the table of types that metadata refers to by index.

export type TypeId = number;

/** Field names with their types. The order is the encoding's. */
export type Fields = Record<string, TypeId>;

/** Variant names, each with its index and its fields, or the types that it wraps. */
export type Variants = Record<string, [index: number, fields?: Fields | TypeId | TypeId[]]>;

type Primitive = "Bool" | "Str" | "U8" | "U16" | "U32" | "I32" | "U64" | "U128";

export class TypeTable {
  readonly types: { id: TypeId; type: object }[] = [];

  primitive(name: Primitive): TypeId {
    return this.add("", { Primitive: name });
  }

  array(type: TypeId, len: number): TypeId {
    return this.add("", { Array: { len, type } });
  }

  vec(type: TypeId): TypeId {
    return this.add("", { Sequence: { type } });
  }

  compact(type: TypeId): TypeId {
    return this.add("", { Compact: { type } });
  }

  tuple(...types: TypeId[]): TypeId {
    return this.add("", { Tuple: types });
  }

  struct(path: string, fields: Fields | TypeId, params: Fields = {}): TypeId {
    return this.add(path, { Composite: { fields: listFields(fields) } }, params);
  }

  enum(path: string, variants: Variants, params: Fields = {}): TypeId {
    return this.add(path, listVariants(variants), params);
  }

  option(T: TypeId): TypeId {
    return this.enum("Option", { None: [0], Some: [1, T] }, { T });
  }

  result(T: TypeId, E: TypeId): TypeId {
    return this.enum("Result", { Ok: [0, T], Err: [1, E] }, { T, E });
  }

  /** Gives an enum its variants afterwards, for a type that contains itself. */
  define(id: TypeId, variants: Variants): void {
    Object.assign(this.types[id].type, { def: listVariants(variants) });
  }

  private add(path: string, def: object, params: Fields = {}): TypeId {
    const id = this.types.length;
    const type = { path: path ? path.split("::") : [], params: listFields(params), def };
    this.types.push({ id, type });
    return id;
  }
}

function listFields(fields: Fields | TypeId | TypeId[]): object[] {
  if (typeof fields === "number") return [{ type: fields }];
  if (Array.isArray(fields)) return fields.map((type) => ({ type }));
  return Object.entries(fields).map(([name, type]) => ({ name, type }));
}

function listVariants(variants: Variants): object {
  const list = Object.entries(variants).map(([name, [index, fields = {}]]) => ({
    name,
    index,
    fields: listFields(fields),
  }));
  return { Variant: { variants: list } };
}
