/** How a bug is planted. */

export interface Plant {
  about: string;
  /** Takes the N of a name that ends in `@N`. */
  apply(n: number): void;
}

type Method = (...args: never[]) => unknown;

/** Replaces a method. The replacement gets the honest one, bound, then `this` and the arguments. */
export function patch<K extends string, T extends Record<K, Method>>(
  prototype: T,
  name: K,
  replacement: (honest: T[K], self: T, ...args: Parameters<T[K]>) => ReturnType<T[K]>,
): void {
  const honest = prototype[name];
  prototype[name] = function (this: T, ...args: Parameters<T[K]>) {
    return replacement(honest.bind(this) as T[K], this, ...args);
  } as Method as T[K];
}
