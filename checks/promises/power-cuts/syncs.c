// Loaded into each process in place of the C library's syncs. It can kill the process just before
// one, delay some, so that a cut can fall between an early answer and its sync, or skip them all.

#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#define MAX_DELAY_MICROS 20000

static int syncs;

static int sync_by(long call, int fd) {
  const char *mode = getenv("SYNCS");
  if (__sync_add_and_fetch(&syncs, 1) == atoi(getenv("DIE_AT_SYNC"))) kill(getpid(), SIGKILL);
  if (strcmp(mode, "slow") == 0 && random() % 4 == 0) usleep(random() % MAX_DELAY_MICROS);
  return strcmp(mode, "none") == 0 ? 0 : syscall(call, fd);
}

int fsync(int fd) { return sync_by(SYS_fsync, fd); }

int fdatasync(int fd) { return sync_by(SYS_fdatasync, fd); }
