"""Protocol version 4, and a signer whose token signs at most 5,000 bytes at once (Kryoptic behind a small wrapper; needs
gcc and KEYTURN_PKCS11_MODULE). `key register --scheme ml-dsa-65` is refused. --control: the limit is 16,000.
LIMIT=7500 shows the second site, the node's report of readiness for ml-dsa-65+ml-dsa-87."""

import os

from rig import BASE, CONTROL, SetUp, main, say

SHIM = r"""
// Kryoptic with two traits of hardware: a limit on what it signs at once, and one count of wrong PINs (three lock it).
#include <dlfcn.h>
#include <fcntl.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>
typedef unsigned long U;
typedef U (*F)();
static struct { U version; F f[104]; } list;
static struct { char *name; void *list; U flags; } interface;
static F sign, login, info;
static U wrong(void) { struct stat s; return stat(COUNT, &s) ? 0 : s.st_size; }
static U Sign(U s, void *d, U n, void *o, U *m) {
    if (n <= LIMIT) return sign(s, d, n, o, m);
    static unsigned char spare[8192]; U room = sizeof spare;
    sign(s, d, n, spare, &room);  // ends the operation
    return 0x21;                  // CKR_DATA_LEN_RANGE
}
static U Login(U s, U user, void *pin, U n) {
    int fd = open(COUNT, O_CREAT | O_WRONLY | O_APPEND, 0600);
    flock(fd, LOCK_EX);
    U result = 0xa4;              // CKR_PIN_LOCKED
    if (wrong() < 3) {
        usleep(50000);
        result = login(s, user, pin, n);
        if (result == 0xa0) write(fd, "x", 1);
        if (result == 0) ftruncate(fd, 0);
    }
    close(fd);
    return result;
}
static U Info(U slot, char *out) {
    U result = info(slot, out), n = wrong(), *flags = (U *)(out + 96);
    if (!result) *flags = (*flags & ~0x70000UL) | (n >= 3 ? 0x40000 : n == 2 ? 0x30000 : n ? 0x10000 : 0);
    return result;
}
U C_GetInterface(void *name, void *version, void **out, U flags) {
    typeof(interface) *real;
    U result = ((F)dlsym(dlopen(REAL, RTLD_NOW), "C_GetInterface"))(name, version, &real, flags);
    if (result) return result;
    unsigned char *v = real->list;
    memcpy(&list, real->list, 8 + 8 * (v[0] < 3 ? 68 : v[1] < 2 ? 92 : 104));
    info = list.f[6], login = list.f[18], sign = list.f[43];
    list.f[6] = (F)Info, list.f[18] = (F)Login, list.f[43] = (F)Sign;
    interface = *real, interface.list = &list, *out = &interface;
    return 0;
}
U C_GetFunctionList(void **out) { void *i; U r = C_GetInterface(0, 0, &i, 0); *out = &list; return r; }
"""


def token(r):
    """Makes a Kryoptic token with the label `test`, and gives the options that name it."""
    module = os.environ["KEYTURN_PKCS11_MODULE"]
    conf, pin = r.dir / "token.conf", r.dir / "pin"
    conf.write_text(f'[[slots]]\nslot = 1\ndbtype = "sqlite"\ndbargs = "{r.dir}/token.sql"\n')
    pin.write_text("a made-up pin")
    r.env |= {"KRYOPTIC_CONF": str(conf), "KEYTURN_PASSPHRASE_FILE": str(pin)}
    libraries = {"LD_LIBRARY_PATH": f"{os.path.dirname(module)}/env/lib"}
    officer = "--module", module, "--so-pin", "a made-up officer pin"
    for step in ("--init-token", "--label=test"), ("--init-pin", "--pin=a made-up pin"):
        r.run(*officer, *step, build="pkcs11-tool", env=libraries)
    return ["--pkcs11", module, "--token", "test"]


def strict_token(r, limit):
    options = token(r)
    (r.dir / "shim.c").write_text(SHIM)
    r.run(
        "-w",
        "-std=gnu11",
        "-shared",
        "-fPIC",
        f'-DREAL="{options[1]}"',
        f'-DCOUNT="{r.dir}/wrong-pins"',
        f"-DLIMIT={limit}",
        "-o",
        "shim.so",
        "shim.c",
        "-ldl",
        build="gcc",
    )
    return ["--pkcs11", r.dir / "shim.so", "--token", "test"]


def story(r):
    r.localnet("--protocol-version", 4)
    r.move_to_signer(
        0, BASE + 20, *strict_token(r, 16000 if CONTROL else int(os.environ.get("LIMIT", "5000")))
    )
    r.start(0, 1, 2, 3, env={"KEYTURN_PASSPHRASE_FILE": str(r.dir / "pin")})
    r.voting(0, 1, 2, 3)
    for scheme, suites in (
        ("ml-dsa-65", ["hybrid", "lattice"]),
        ("ml-dsa-87", ["ml-dsa-65+ml-dsa-87"]),
    ):
        for n in range(4):
            done = r.run("key", "register", "--home", r.home(n), "--scheme", scheme, check=False)
            if done.returncode:
                say(done.stderr)
                if "more than it signs" in done.stderr:
                    return (
                        f"under version 4, registering {scheme} makes a key sign over 5,000 bytes"
                    )
                raise SetUp("another failure")
        for suite in suites:
            proposal = r.propose("--suite", suite)
            done = r.run(
                "schedule",
                "wait",
                "--node",
                r.url(1),
                "--proposal",
                proposal,
                "--timeout",
                15,
                check=False,
            )
            say(suite, done.stdout.strip(), done.stderr.strip()[-200:])
            if done.returncode:
                print(r.log("vault0")[-300:], r.status(0))
                return f"the token keeps the node from reporting ready for {suite}"


main(story)
