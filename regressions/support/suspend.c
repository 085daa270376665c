/* Simulates suspends: CLOCK_BOOTTIME is ahead by the size of SUSPEND_FILE in seconds, and CLOCK_MONOTONIC is not. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
  struct stat file;
  int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_BOOTTIME && stat(getenv("SUSPEND_FILE"), &file) == 0) time->tv_sec += file.st_size;
  return result;
}
