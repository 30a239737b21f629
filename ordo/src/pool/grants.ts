/** The places that addresses have lately claimed for the gaps below their transactions (R5.1). */

export class Grants {
  /** Oldest first. */
  private readonly all: { address: string; places: number; untilMillis: number }[] = [];
  private readonly byAddress = new Map<string, number>();

  /** The places of that address, and how many addresses have any, with that one. */
  of(address: string): { places: number; addresses: number } {
    const lasting = this.all.findIndex(({ untilMillis }) => untilMillis > performance.now());
    for (const ended of this.all.splice(0, lasting < 0 ? Infinity : lasting))
      this.count(ended.address, -ended.places);
    const places = this.byAddress.get(address) ?? 0;
    return { places, addresses: this.byAddress.size + (places > 0 ? 0 : 1) };
  }

  add(address: string, places: number, millis: number): void {
    this.all.push({ address, places, untilMillis: performance.now() + millis });
    this.count(address, places);
  }

  private count(address: string, places: number): void {
    const total = (this.byAddress.get(address) ?? 0) + places;
    if (total > 0) this.byAddress.set(address, total);
    else this.byAddress.delete(address);
  }
}
