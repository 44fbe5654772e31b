/* A mock of silent nameservers: the lookup of one host name fails after glibc's default of 60 s. */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    if (host && !strcmp(host, "hooks.bank.test")) {
        sleep(60);
        return EAI_AGAIN;
    }
    __typeof__(getaddrinfo) *resolve_host = dlsym(RTLD_NEXT, "getaddrinfo");
    return resolve_host(host, service, hints, result);
}
