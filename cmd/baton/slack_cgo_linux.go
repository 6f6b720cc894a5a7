package main

/*
#include <string.h>
#include <sys/prctl.h>

// This does what slack_linux.go does, which Go refuses in a program built with
// cgo. It runs before the first thread starts, and the others inherit it.
// Only glibc gives a constructor the program's arguments.
#ifdef __GLIBC__
__attribute__((constructor)) static void slacken(int argc, char **argv) {
	if (argc > 2 && strcmp(argv[2], "run") == 0) prctl(PR_SET_TIMERSLACK, 2000000UL);
}
#endif
*/
import "C"
