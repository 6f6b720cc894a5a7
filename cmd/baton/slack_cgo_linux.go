package main

/*
#include <sys/prctl.h>

// This does what slack_linux.go does, which Go refuses in a program built with
// cgo. It runs before the first thread starts, and the others inherit it.
__attribute__((constructor)) static void slacken(void) { prctl(PR_SET_TIMERSLACK, 2000000UL); }
*/
import "C"
