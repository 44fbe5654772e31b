// An LD_PRELOAD library that records what a power loss keeps under strict POSIX rules.
//
// Each fsync stores a file's content, or a directory's entries, as $DURABLE_DIRECTORY/state-INODE.
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static void format_path(char *path, const char *prefix, unsigned long number) {
  snprintf(path, PATH_MAX, "%s/%s-%lu", getenv("DURABLE_DIRECTORY"), prefix, number);
}

// A hard link keeps the inode's number from being reused, and can restore a removed entry.
static void link_inode(int directory, const char *name, unsigned long inode) {
  char path[PATH_MAX];
  format_path(path, "inode", inode);
  linkat(directory, name, AT_FDCWD, path, AT_SYMLINK_FOLLOW);
}

static void store_entries(int source, int target) {
  DIR *directory = fdopendir(dup(source));
  for (struct dirent *entry; (entry = readdir(directory));) {
    struct stat status;
    if (fstatat(source, entry->d_name, &status, AT_SYMLINK_NOFOLLOW) != 0) continue;
    if (S_ISREG(status.st_mode)) link_inode(source, entry->d_name, status.st_ino);
    dprintf(target, "%lu %d %s\n", status.st_ino, S_ISDIR(status.st_mode), entry->d_name);
  }
  closedir(directory);
}

static void store_content(int source, int target, const struct stat *status) {
  char buffer[1 << 16];
  // The terminal store's journal is large and sparse.
  for (ssize_t count; status->st_blocks > 0 && (count = read(source, buffer, sizeof buffer)) > 0;)
    if (write(target, buffer, count) != count) abort();
  if (status->st_blocks == 0 && ftruncate(target, status->st_size) != 0) abort();
}

static int store_state(int descriptor) {
  char source_path[64], path[PATH_MAX], temporary_path[PATH_MAX];
  struct stat status;
  if (fstat(descriptor, &status) != 0) return -1;
  sprintf(source_path, "/proc/self/fd/%d", descriptor);
  format_path(path, "state", status.st_ino);
  format_path(temporary_path, "temporary", getpid());
  pthread_mutex_lock(&lock);
  int source = open(source_path, O_RDONLY | O_CLOEXEC);
  int target = open(temporary_path, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
  if (S_ISDIR(status.st_mode)) {
    // A directory has no hard links, so an open descriptor reserves its number.
    if (access(path, F_OK) != 0) open(source_path, O_PATH | O_CLOEXEC);
    store_entries(source, target);
  } else {
    link_inode(AT_FDCWD, source_path, status.st_ino);
    store_content(source, target, &status);
  }
  close(source), close(target);
  int result = rename(temporary_path, path);
  pthread_mutex_unlock(&lock);
  return result;
}

int fsync(int descriptor) { return store_state(descriptor); }
int fdatasync(int descriptor) { return store_state(descriptor); }
