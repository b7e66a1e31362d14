// A PKCS#11 module that passes calls on to $REAL_TOKEN, and fails as the file $TOKEN_FAULT says:
//   away    signs nothing, even after that, until the library is finalized
//   close   closes the session once, as a network HSM does after a dropped link
//   exit    crashes in its clean-up
//   fail    signs nothing
//   flip    gives signatures with a wrong bit
//   half    lists objects in order of class, and destroys only one until the library is loaded anew
//   limit   signs at most 16,000 bytes
//   short   signs at most 1,000 bytes, which is less than one hybrid vote with its signatures
//   pause   removes that file once before it makes a key, and waits until the file is back
//   slow    takes 200 ms for a login, and makes the directory "overlap" if two are under way
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

typedef unsigned long ulong;
typedef unsigned char byte;

// Places in CK_FUNCTION_LIST, and return values.
enum { FINALIZE = 1, CLOSE_SESSION = 13, LOGIN = 18, DESTROY = 22, ATTRIBUTES = 24, FIND = 27 };
enum { SIGN_INIT = 42, SIGN = 43, GENERATE = 59, FUNCTIONS = 68 };
enum { DATA_LEN_RANGE = 0x21, DEVICE_ERROR = 0x30 };

static struct { byte major, minor; void *functions[FUNCTIONS]; } own, *real;

static int is_fault(const char *name) {
  char fault[16] = "";
  FILE *file = fopen(getenv("TOKEN_FAULT"), "r");
  if (!file) return 0;
  int is_named = fgets(fault, sizeof fault, file) && !strcmp(fault, name);
  fclose(file);
  return is_named;
}

static int has_been_away;

static ulong finalize(void *reserved) {
  has_been_away = 0;
  return ((ulong (*)(void *))real->functions[FINALIZE])(reserved);
}

static ulong sign_init(ulong session, void *mechanism, ulong key) {
  has_been_away |= is_fault("away");
  if (has_been_away || is_fault("fail")) return DEVICE_ERROR;
  if (is_fault("close")) {
    ((ulong (*)(ulong))real->functions[CLOSE_SESSION])(session);
    unlink(getenv("TOKEN_FAULT"));
  }
  return ((ulong (*)(ulong, void *, ulong))real->functions[SIGN_INIT])(session, mechanism, key);
}

static ulong sign(ulong session, byte *data, ulong length, byte *signature, ulong *room) {
  ulong (*real_sign)(ulong, byte *, ulong, byte *, ulong *) = real->functions[SIGN];
  ulong result = real_sign(session, data, length, signature, room);
  if (result || !signature) return result;
  if (is_fault("flip")) signature[40] ^= 1;
  int is_long = (is_fault("limit") && length > 16000) || (is_fault("short") && length > 1000);
  return is_long ? DATA_LEN_RANGE : 0;
}

static ulong login(ulong session, ulong user, byte *pin, ulong length) {
  if (is_fault("slow")) {
    if (mkdir("login", 0700)) mkdir("overlap", 0700);
    usleep(200000);
    rmdir("login");
  }
  return ((ulong (*)(ulong, ulong, byte *, ulong))real->functions[LOGIN])(session, user, pin, length);
}

static ulong generate(ulong session, void *mechanism, void *public, ulong publics, void *private,
                      ulong privates, void *public_key, void *private_key) {
  if (is_fault("pause")) {
    unlink(getenv("TOKEN_FAULT"));
    for (int left = 18000; left && access(getenv("TOKEN_FAULT"), F_OK); left--) usleep(10000);
  }
  ulong (*real_generate)(ulong, void *, void *, ulong, void *, ulong, void *, void *) =
      real->functions[GENERATE];
  return real_generate(session, mechanism, public, publics, private, privates, public_key, private_key);
}

static ulong class_of(ulong session, ulong object) {
  ulong class = 0;
  struct { ulong type, *value, length; } wanted = {0, &class, sizeof class};
  ((ulong (*)(ulong, ulong, void *, ulong))real->functions[ATTRIBUTES])(session, object, &wanted, 1);
  return class;
}

static ulong find(ulong session, ulong *objects, ulong room, ulong *count) {
  ulong result = ((ulong (*)(ulong, ulong *, ulong, ulong *))real->functions[FIND])(session, objects, room, count);
  if (!result && *count == 2 && is_fault("half") && class_of(session, objects[0]) > class_of(session, objects[1])) {
    ulong private = objects[0];
    objects[0] = objects[1];
    objects[1] = private;
  }
  return result;
}

static ulong destroy(ulong session, ulong object) {
  static int count;
  if (is_fault("half") && count++) return DEVICE_ERROR;
  return ((ulong (*)(ulong, ulong))real->functions[DESTROY])(session, object);
}

__attribute__((destructor)) static void clean_up(void) {
  if (is_fault("exit")) abort();
}

ulong C_GetFunctionList(void **list) {
  void *library = dlopen(getenv("REAL_TOKEN"), RTLD_NOW | RTLD_DEEPBIND);
  ((ulong (*)(void *))dlsym(library, "C_GetFunctionList"))(&real);
  own = *real;
  own.functions[SIGN_INIT] = sign_init;
  own.functions[FINALIZE] = finalize;
  own.functions[SIGN] = sign;
  own.functions[LOGIN] = login;
  own.functions[GENERATE] = generate;
  own.functions[FIND] = find;
  own.functions[DESTROY] = destroy;
  *list = &own;
  return 0;
}
