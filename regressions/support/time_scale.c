/* Slows the monotonic clocks by the factor TIME_SCALE, so that a stall of the machine is that much shorter for a node. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>

#define NS_PER_S 1000000000LL

static long long scale;
static int (*real_clock_gettime)(clockid_t, struct timespec *);
static long (*real_syscall)(long, ...);

__attribute__((constructor)) static void initialize(void) {
  scale = atoll(getenv("TIME_SCALE"));
  real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  real_syscall = dlsym(RTLD_NEXT, "syscall");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  if (!real_clock_gettime) initialize();
  int result = real_clock_gettime(clock, time);
  if (result == 0 && (clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME)) {
    long long time_ns = (time->tv_sec * NS_PER_S + time->tv_nsec) / scale;
    *time = (struct timespec){time_ns / NS_PER_S, time_ns % NS_PER_S};
  }
  return result;
}

/* Converts the timeout of a futex to real time. Other waits end early, and their callers read the clock and wait again. */
long syscall(long number, ...) {
  if (!real_syscall) initialize();
  long arguments[6];
  va_list list;
  va_start(list, number);
  for (int index = 0; index < 6; index++) arguments[index] = va_arg(list, long);
  va_end(list);
  int command = arguments[1] & ~FUTEX_PRIVATE_FLAG;
  struct timespec scaled, *timeout = (struct timespec *)arguments[3];
  if (number == SYS_futex && (command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET) && timeout) {
    long long time_ns = timeout->tv_nsec * scale;
    scaled = (struct timespec){timeout->tv_sec * scale + time_ns / NS_PER_S, time_ns % NS_PER_S};
    arguments[3] = (long)&scaled;
  }
  return real_syscall(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4], arguments[5]);
}
