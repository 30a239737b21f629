/** What waits for a client must go when the client does, since no budget counts it then (R4). */

type Waiter<T> = { resolve?: (value: T) => void; reject?: (error: unknown) => void };

/** Apart from its caller, so that the promise holds nothing but the waiter. */
function relay<T>(promise: Promise<T>, waiter: Waiter<T>): void {
  promise.then(
    (value) => waiter.resolve?.(value),
    (error) => waiter.reject?.(error),
  );
}

export class Presence {
  private hasEnded = false;
  private readonly endings = new Set<() => void>();

  /** Gives a way to take that back. */
  atEnd(ending: () => void): () => void {
    if (this.hasEnded) queueMicrotask(ending);
    else this.endings.add(ending);
    return () => this.endings.delete(ending);
  }

  /** Once the client has gone this never settles, and all that awaits it can be collected. */
  whileHere<T>(promise: Promise<T>): Promise<T> {
    return new Promise<T>((resolve, reject) => {
      const forget = this.atEnd(() => (waiter.resolve = waiter.reject = undefined));
      const waiter: Waiter<T> = {
        resolve: (value) => (forget(), resolve(value)),
        reject: (error) => (forget(), reject(error)),
      };
      relay(promise, waiter);
    });
  }

  end(): void {
    this.hasEnded = true;
    for (const ending of this.endings) ending();
    this.endings.clear();
  }
}
