# `failed-listing-blames-ordo-database`: after one failed listing, Ordo said to delete a sound database

**Found by** a tester of limits, at `93ae4708`.

**How it showed.** At a start, reading a folder's entries failed once. Ordo called its chain database corrupt, and advised deleting it. The next start was sound.

**Cause.** LevelDB takes a failed `readdir` for the end of the folder, and then finds files missing.

**Fix.** Our build of LevelDB returns that error, so the start is refused and nothing is called damaged.

**Test.** "a listing that fails within LevelDB…", in Ordo's `database.test.ts`.

**Cost.** None.
