#!/bin/bash
# Every wait ends or is explained, and a command keeps its --timeout.
# On Windows a player has a file open that an update must replace. The update says so, and exits with 75 after its --timeout, half done.
# Bob runs it again, as advised. Right: that run keeps its timeout too. CONTROL=1 closes the file before the rerun.
# Needs Wine, MinGW and 1 GB. It builds baton.exe as internal/lab/kit/wine does, unless BATON_EXE names one.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
export WINEPREFIX=$W/wine WINEDEBUG=-all WINEDLLOVERRIDES=mscoree,mshtml,winemenubuilder.exe= DISPLAY= LC_ALL=C.UTF-8
exe=${BATON_EXE:-$W/baton.exe}
if [ ! -e "$exe" ]; then
  at=$(go -C "$BATON_SRC" env GOROOT)/src/internal/syscall/windows/at_windows.go
  sed 's/var TestDeleteatFallback bool/var TestDeleteatFallback = true/' "$at" >at.txt; echo "{\"Replace\":{\"$at\":\"$W/at.txt\"}}" >overlay.json
  GOOS=windows go -C "$BATON_SRC" build -trimpath -overlay "$W/overlay.json" -o "$exe" ./cmd/baton || fail build
fi
mkdir wine; { wineserver --persistent && HOME=$W/wine wine wineboot --init; } >boot.log 2>&1 || fail wine
cc(){ x86_64-w64-mingw32-gcc -include windows.h -include stdio.h -xc - "$@" || fail compiler; }
cc -shared -o wine/drive_c/windows/system32/bcryptprimitives.dll -ladvapi32 <<'C'
BOOLEAN NTAPI SystemFunction036(PVOID, ULONG);
__declspec(dllexport) BOOL WINAPI ProcessPrng(PBYTE p, SIZE_T n) { return SystemFunction036(p, (ULONG)n); }
C
cc -o player.exe <<'C'
int main(int c, char **v) {
  if (CreateFileA(v[1], GENERIC_READ, FILE_SHARE_READ | FILE_SHARE_WRITE, 0, OPEN_EXISTING, 0, 0) == INVALID_HANDLE_VALUE) return 1;
  for (fclose(fopen("held", "w")); GetFileAttributesA("held") != INVALID_FILE_ATTRIBUTES;) Sleep(100);
}
C
up --relays 3
receive(){ BATON_HOME=Z:$W/net/users/bob timeout -s KILL 45 wine "$exe" receive "$@" --out in --timeout 6s 2>&1 | cat; return ${PIPESTATUS[0]}; }
mkdir film; echo 1 | tee film/{a,b,c}; V1=$(send film --to bob) && receive $V1 || fail version 1
echo 22 | tee film/{a,b,c}; V2=$(send film --replaces $V1) || fail version 2
wine player.exe in/film/b 2>/dev/null & player=$!
for _ in $(seq 300); do [ -e held ] && break; sleep .1; done
receive $V2 --overwrite; [ $? = 75 ] || fail "the first run did not time out"
control && { rm held; wait $player; }
receive $V2 --overwrite; rc=$?
[ $rc = 137 ] || { echo "the rerun ends by itself, with exit $rc"; exit 0; }
echo "FAULT: with --timeout 6s the rerun still waits after 45 s"; exit 1
