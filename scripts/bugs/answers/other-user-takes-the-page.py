#!/usr/bin/env python3
# A terminal passes a clicked address of `baton ui` on a command line. Another user of the machine reads it there, signs in first, and can read and write files as the owner (K8).
# Right: that user is refused, by IPv4 and by IPv6, and the address still works for its owner. CONTROL=1 has no other user.
import json, os, socket, subprocess as sp, sys, tempfile, shutil, atexit
B, W, CONTROL = os.environ['BATON'], tempfile.mkdtemp(), os.environ.get('CONTROL') == '1'
OWNER, OTHER = 4001, 4002
os.chown(W, OWNER, OWNER); program = shutil.copy(B, W)
ui = sp.Popen([program, 'ui', '--json'], env={'BATON_HOME': W + '/home'}, user=OWNER, group=OWNER, stdout=sp.PIPE, text=True)
atexit.register(lambda: (ui.kill(), shutil.rmtree(W)))
def link(): return json.loads(ui.stdout.readline() or sys.exit(2))['url'].removeprefix('http://').split('/#key=')
def signs_in(user, family):
    if (child := os.fork()) == 0:
        os.setuid(user); body = json.dumps({'key': key})
        try: s = socket.socket(family); s.connect(('127.0.0.1' if family == socket.AF_INET else '::ffff:127.0.0.1', int(host.split(':')[1])))
        except OSError: s = socket.create_connection(('127.0.0.1', int(host.split(':')[1])))  # no IPv6 here
        s.sendall(f'POST /api/session HTTP/1.0\r\nHost: {host}\r\nContent-Length: {len(body)}\r\n\r\n{body}'.encode())
        os._exit(0 if b'"token"' in s.makefile('rb').read() else 1)
    return os.waitpid(child, 0)[1] == 0
for family in socket.AF_INET, socket.AF_INET6:
    host, key = link()
    if not CONTROL and signs_in(OTHER, family): print('FAULT: another user has signed in'); sys.exit(1)
    if not signs_in(OWNER, family): print('FAULT: the owner is refused'); sys.exit(1)
print('only the owner signs in')
