/* An LD_PRELOAD library that fails system calls on a node's store. Each file in FAULT_DIRECTORY enables one fault:
 *   read, sync-log, sync-database  fail that call with EIO. Each failure removes one byte; an empty file is inactive.
 *   quota                          fails growth of any file with EDQUOT until the node truncates its reserve. */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has_suffix(int descriptor, const char *suffix) {
    char link[64], path[PATH_MAX];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, sizeof path), suffix_length = strlen(suffix);
    return length >= suffix_length && memcmp(path + length - suffix_length, suffix, suffix_length) == 0;
}

/* Returns the length of the file `name` under FAULT_DIRECTORY, or 0. Leaves errno unchanged. */
static off_t measure_file(char *path, const char *name) {
    struct stat status;
    int previous_errno = errno;
    snprintf(path, PATH_MAX, "%s/%s", getenv("FAULT_DIRECTORY"), name);
    off_t length = stat(path, &status) == 0 ? status.st_size : 0;
    errno = previous_errno;
    return length;
}

static int consume_fault(const char *name) {
    char path[PATH_MAX];
    off_t length = measure_file(path, name);
    if (length == 0 || truncate(path, length - 1) != 0) return 0;
    errno = EIO;
    return 1;
}

int fsync(int descriptor) {
    if (has_suffix(descriptor, "/store.db-wal") && consume_fault("sync-log")) return -1;
    if (has_suffix(descriptor, "/store.db") && consume_fault("sync-database")) return -1;
    return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) { return fsync(descriptor); }

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    if (offset > 0 && has_suffix(descriptor, "/store.db") && consume_fault("read")) return -1;
    return syscall(SYS_pread64, descriptor, buffer, length, offset);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
    char path[PATH_MAX];
    struct stat status;
    if (measure_file(path, "quota") > 0 && measure_file(path, "store/reserve") > 0 && fstat(descriptor, &status) == 0 &&
        offset + (off64_t)length > status.st_size) {
        errno = EDQUOT;
        return -1;
    }
    return syscall(SYS_pwrite64, descriptor, buffer, length, offset);
}
