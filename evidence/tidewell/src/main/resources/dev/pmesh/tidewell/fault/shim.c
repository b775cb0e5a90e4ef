/* Preloaded into a process that a fault will hit: it slows the process's syncs and shifts its wall
 * clock by two numbers in a shared file, and leaves the rest of the machine alone. See Shim.java. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#define BILLION 1000000000LL

enum { SYNC_DELAY_NANOS, CLOCK_STEP_NANOS, DIALS };

static const int64_t at_rest[DIALS];
static const volatile int64_t *dials = at_rest;
static int (*real_clock_gettime)(clockid_t, struct timespec *);

__attribute__((constructor)) static void attach(void) {
  real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  const char *path = getenv("PMESH_SHIM_DIALS");
  int file = path ? open(path, O_RDONLY) : -1;
  if (file < 0) abort();
  dials = mmap(NULL, sizeof at_rest, PROT_READ, MAP_SHARED, file, 0);
  if (dials == MAP_FAILED) abort();
  close(file);
}

static void delay_sync(void) {
  int64_t nanos = dials[SYNC_DELAY_NANOS];
  struct timespec left = {nanos / BILLION, nanos % BILLION};
  while (nanos > 0 && nanosleep(&left, &left) < 0 && errno == EINTR) {
  }
}

int fsync(int file) {
  delay_sync();
  return syscall(SYS_fsync, file);
}

int fdatasync(int file) {
  delay_sync();
  return syscall(SYS_fdatasync, file);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
  int result = real_clock_gettime ? real_clock_gettime(clock, now)
                                  : syscall(SYS_clock_gettime, clock, now);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    int64_t nanos = now->tv_sec * BILLION + now->tv_nsec + dials[CLOCK_STEP_NANOS];
    *now = (struct timespec){nanos / BILLION, nanos % BILLION};
  }
  return result;
}

int gettimeofday(struct timeval *restrict now, void *restrict zone) {
  struct timespec exact;
  int result = clock_gettime(CLOCK_REALTIME, &exact);
  *now = (struct timeval){exact.tv_sec, exact.tv_nsec / 1000};
  return result;
}

time_t time(time_t *copy) {
  struct timespec exact;
  clock_gettime(CLOCK_REALTIME, &exact);
  if (copy) *copy = exact.tv_sec;
  return exact.tv_sec;
}
