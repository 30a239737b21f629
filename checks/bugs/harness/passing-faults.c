// Loaded into a node, this fails calls on the files under $FAULTY_FOLDER with EIO, and changes no file.
//
// $FAULTY_CALLS is one of open, read, list and stat. A turn is such a call on one kind of file, by one
// kind of thread. Each turn fails once, in whichever process first takes it, and leaves a file of its
// name in $FAULTS_MET. A process makes a pause between faults, so that one does not hide the next.

#define _GNU_SOURCE
#include <ctype.h>
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define PAUSE_MILLIS 100
#define LEAST_HASH_DIGITS 8

/** Leaves out the numbers and hashes that tell files, or threads, of one kind apart. */
static void append_kind(char *turn, const char *name) {
  for (turn += strlen(turn); *name; name++) {
    size_t digits = strspn(name, "0123456789abcdef-");
    if (digits >= LEAST_HASH_DIGITS) name += digits - 1;
    else if (!isdigit(*name)) *turn++ = *name == '/' ? ' ' : *name;
  }
  *turn = 0;
}

static int takes_turn(const char *path) {
  static long next_millis;
  const char *folder = getenv("FAULTY_FOLDER");
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  long millis = now.tv_sec * 1000 + now.tv_nsec / 1000000;
  if (strncmp(path, folder, strlen(folder)) != 0 || millis < next_millis) return 0;

  char turn[2 * PATH_MAX], thread[17] = {0};
  prctl(PR_GET_NAME, thread);
  snprintf(turn, sizeof turn, "%s/", getenv("FAULTS_MET"));
  append_kind(turn, thread);
  append_kind(turn, path + strlen(folder));
  if (mkdir(turn, 0700) != 0) return 0;
  next_millis = millis + PAUSE_MILLIS;
  return 1;
}

/** The file is named by its path, or else by its descriptor. */
static int fails(const char *call, const char *path, int fd) {
  if (strcmp(call, getenv("FAULTY_CALLS")) != 0) return 0;
  int before = errno;
  char link[32], file[PATH_MAX] = {0};
  if (!path || !*path) {
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    path = readlink(link, file, sizeof file - 1) > 0 ? file : "";
  }
  int is_failed = takes_turn(path);
  errno = is_failed ? EIO : before;
  return is_failed;
}

// Each of these takes at most five words, and gives back one.
#define REPLACE(name, call, path, fd, failure)                     \
  long faulty_##name(long, long, long, long, long) __asm__(#name); \
  long faulty_##name(long a, long b, long c, long d, long e) {     \
    static long (*real)(long, long, long, long, long);             \
    if (!real) real = dlsym(RTLD_NEXT, #name);                     \
    return fails(call, path, fd) ? failure : real(a, b, c, d, e);  \
  }
#define BY_PATH(name, call, failure) REPLACE(name, call, (char *)a, -1, failure)

BY_PATH(open, "open", -1)
BY_PATH(open64, "open", -1)
REPLACE(read, "read", NULL, a, -1)
REPLACE(pread, "read", NULL, a, -1)
REPLACE(pread64, "read", NULL, a, -1)
BY_PATH(opendir, "list", 0)
BY_PATH(scandir64, "list", -1)
REPLACE(readdir, "list", NULL, dirfd((DIR *)a), 0)
REPLACE(readdir64, "list", NULL, dirfd((DIR *)a), 0)
BY_PATH(access, "stat", -1)
BY_PATH(stat, "stat", -1)
BY_PATH(stat64, "stat", -1)
BY_PATH(statvfs, "stat", -1)
BY_PATH(statvfs64, "stat", -1)
REPLACE(statx, "stat", (char *)b, a, -1)
