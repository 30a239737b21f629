import { mkdirSync } from "node:fs";
import { command } from "../common/layout.js";

/** The flags of EXT4_IOC_SHUTDOWN. Neither saves unsynced data. */
export enum Saved {
  /** As ext4 saves them by itself every few seconds. */
  Names = 1,
  Nothing = 2,
}

const SHUT_DOWN = `
  my $how = pack "L", shift;
  for (@ARGV) {
    open my $folder, "<", $_ or die $!;
    ioctl $folder, 0x8004587D, $how or die $!;
  }`;
/** A long commit interval and no implicit flush on renames, so that little is saved but what was synced. */
const MOUNT_OPTIONS = "loop,commit=600,noauto_da_alloc,noatime";

/** An ext4 file system in a loop file. */
export class Disk {
  constructor(
    readonly path: string,
    private readonly size: string,
  ) {}

  static async shutDown(disks: Disk[], saved: Saved): Promise<void> {
    await command("perl", "-e", SHUT_DOWN, `${saved}`, ...disks.map(({ path }) => path));
  }

  async create(): Promise<void> {
    mkdirSync(this.path, { recursive: true });
    const layout = ["-b", "4096", "-E", "lazy_journal_init=1"];
    await command("mkfs.ext4", "-q", ...layout, `${this.path}.img`, this.size);
    await this.mount();
  }

  async flush(): Promise<void> {
    await command("sync", "-f", this.path);
  }

  async remount(): Promise<void> {
    await command("umount", this.path);
    await this.mount();
  }

  private async mount(): Promise<void> {
    await command("mount", "-o", MOUNT_OPTIONS, `${this.path}.img`, this.path);
  }
}
