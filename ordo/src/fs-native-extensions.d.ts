/** The part of it that Ordo uses. */
declare module "fs-native-extensions" {
  /** Takes an exclusive lock, which ends when the file is closed. Returns false if another has it. */
  export function tryLock(file: number): boolean;
}
