/*
 * Preloaded into a node, this makes writes or syncs under one folder fail, with no privileges.
 *
 * The fault is on while $FAILING_DISK is a symbolic link, whose text is a letter and the folder:
 * 'f' for a full disk, 'w' for failing writes, 's' for failing syncs, and 'd' with a number for
 * syncs that are each delayed by so many milliseconds. The first call that meets the fault
 * leaves $FAILING_DISK.hit, so that the lab knows that the fault happened.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdio_ext.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

/* The letter of the fault on this file, or 0. The number after the letter goes in `millis`. */
static char fault_on(int fd, long *millis) {
  char fault[PATH_MAX] = {0}, name[32], file[PATH_MAX] = {0}, *folder;
  const char *control = getenv("FAILING_DISK");
  int saved = errno;
  snprintf(name, sizeof name, "/proc/self/fd/%d", fd);
  /* The node's output is spared, or it could not say what is wrong. */
  int applies = fd > STDERR_FILENO && control && readlink(control, fault, sizeof fault - 1) > 1 &&
                readlink(name, file, sizeof file - 1) > 0;
  *millis = strtol(fault + 1, &folder, 10);
  applies = applies && strncmp(file, folder, strlen(folder)) == 0;
  errno = saved;
  return applies ? fault[0] : 0;
}

static void note_hit(void) {
  char hit[PATH_MAX];
  snprintf(hit, sizeof hit, "%s.hit", getenv("FAILING_DISK"));
  mkdir(hit, 0700);
}

static int fail(char fault) {
  note_hit();
  errno = fault == 'f' ? ENOSPC : EIO;
  return -1;
}

static char write_fault(int fd) {
  long unused;
  char fault = fault_on(fd, &unused);
  return fault == 'f' || fault == 'w' ? fault : 0;
}

/* A disk that fills up takes part of the write first, which leaves a torn record. */
static int takes_half(char fault, size_t count) {
  return fault == 'f' && count >= 64;
}

ssize_t write(int fd, const void *bytes, size_t count) {
  char fault = write_fault(fd);
  if (fault && !takes_half(fault, count)) {
    return fail(fault);
  }
  return syscall(SYS_write, fd, bytes, fault ? count / 2 : count);
}

ssize_t pwrite(int fd, const void *bytes, size_t count, off_t offset) {
  char fault = write_fault(fd);
  if (fault && !takes_half(fault, count)) {
    return fail(fault);
  }
  return syscall(SYS_pwrite64, fd, bytes, fault ? count / 2 : count, offset);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
  return pwrite(fd, bytes, count, offset);
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
  char fault = write_fault(fd);
  return fault ? fail(fault) : syscall(SYS_writev, fd, parts, count);
}

/* The C library's streams make their own system calls, so they are caught where they flush. */
int fflush_unlocked(FILE *stream) {
  char fault = stream ? write_fault(fileno(stream)) : 0;
  if (fault) {
    __fpurge(stream);
    return fail(fault);
  }
  return fflush(stream);
}

/* A slow disk does one thing at a time, so syncs wait for one another. */
static int sync_by(long call, int fd) {
  static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;
  long millis;
  char fault = fault_on(fd, &millis);
  if (fault == 'd') {
    note_hit();
    pthread_mutex_lock(&disk);
    usleep(millis * 1000);
    pthread_mutex_unlock(&disk);
  }
  return fault == 's' ? fail(fault) : syscall(call, fd);
}

int fsync(int fd) {
  return sync_by(SYS_fsync, fd);
}

int fdatasync(int fd) {
  return sync_by(SYS_fdatasync, fd);
}
