/* Delays each fsync and fdatasync by SYNC_DELAY_MS. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) { usleep(1000 * atoi(getenv("SYNC_DELAY_MS"))); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return fsync(descriptor); }
