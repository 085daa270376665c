/* An LD_PRELOAD library that counts the file calls on paths under FAULT_DIRECTORY, of SQLite and the node alike.
 * The call with the number FAULT_CALL gets the fault FAULT_KIND:
 *   Error  fails it with EIO, after half of a write.
 *   Full   fails it, and each later call that needs space, with ENOSPC.
 *   Kill   kills the process, after half of a write.
 * The fault is described on standard error, and the number of calls is the length of the file FAULT_COUNT_PATH. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static atomic_long call_count;

static int is_kind(const char *kind) { return strcmp(getenv("FAULT_KIND"), kind) == 0; }

/* Counts the call `name` on `path`, and returns whether it gets the fault. */
static int is_faulty(const char *name, const char *path, int needs_space) {
    const char *directory = getenv("FAULT_DIRECTORY");
    if (strncmp(path, directory, strlen(directory)) != 0) return 0;
    long number = ++call_count, fault_number = atol(getenv("FAULT_CALL"));
    if (fault_number == 0) truncate(getenv("FAULT_COUNT_PATH"), number);
    if (number == fault_number) dprintf(STDERR_FILENO, "FAULT at %s of %s\n", name, path);
    return is_kind("Full") ? needs_space && number >= fault_number : number == fault_number;
}

/* `end` is the offset up to which the call writes, or 0. */
static int is_faulty_on(const char *name, int descriptor, off64_t end) {
    char link[64], path[PATH_MAX] = {0};
    struct stat status;
    int previous_errno = errno;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    int is_file = fstat(descriptor, &status) == 0 && readlink(link, path, sizeof path - 1) > 0;
    errno = previous_errno;
    return is_file && is_faulty(name, path, end > status.st_size);
}

static int inject_fault(void) {
    if (is_kind("Kill")) raise(SIGKILL);
    errno = is_kind("Full") ? ENOSPC : EIO;
    return -1;
}

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int mode = flags & O_CREAT ? va_arg(arguments, int) : 0;
    va_end(arguments);
    int is_new = flags & O_CREAT && access(path, F_OK) != 0;
    return is_faulty("open", path, is_new) ? inject_fault() : REAL(open64)(path, flags, mode);
}

int open(const char *path, int flags, ...) __attribute__((alias("open64")));

int mkdir(const char *path, mode_t mode) {
    return is_faulty("mkdir", path, access(path, F_OK) != 0) ? inject_fault() : REAL(mkdir)(path, mode);
}

int rename(const char *from, const char *to) {
    return is_faulty("rename", from, 0) ? inject_fault() : REAL(rename)(from, to);
}

int unlink(const char *path) { return is_faulty("unlink", path, 0) ? inject_fault() : REAL(unlink)(path); }

int unlinkat(int directory, const char *name, int flags) {
    return is_faulty_on("unlinkat", directory, 0) ? inject_fault() : REAL(unlinkat)(directory, name, flags);
}

int fsync(int descriptor) {
    return is_faulty_on("fsync", descriptor, 0) ? inject_fault() : syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) { return fsync(descriptor); }

int ftruncate64(int descriptor, off64_t length) {
    return is_faulty_on("ftruncate", descriptor, 0) ? inject_fault() : REAL(ftruncate64)(descriptor, length);
}

ssize_t read(int descriptor, void *buffer, size_t length) {
    return is_faulty_on("read", descriptor, 0) ? inject_fault() : syscall(SYS_read, descriptor, buffer, length);
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    return is_faulty_on("pread", descriptor, 0) ? inject_fault() : syscall(SYS_pread64, descriptor, buffer, length, offset);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
    int is_failing = is_faulty_on("pwrite", descriptor, offset + length);
    ssize_t result = syscall(SYS_pwrite64, descriptor, buffer, is_failing ? length / 2 : length, offset);
    return is_failing ? inject_fault() : result;
}

ssize_t write(int descriptor, const void *buffer, size_t length) {
    off64_t end = fcntl(descriptor, F_GETFL) & O_APPEND ? LLONG_MAX : lseek64(descriptor, 0, SEEK_CUR) + (off64_t)length;
    int is_failing = is_faulty_on("write", descriptor, end);
    ssize_t result = syscall(SYS_write, descriptor, buffer, is_failing ? length / 2 : length);
    return is_failing ? inject_fault() : result;
}
