#!/usr/bin/env python3
# As other-user-takes-the-page, on a system that does not say who owns a socket. macOS is one, and so is Linux with /proc hidden, as here. The printed address has the key,
# so another user who reads it on a command line can sign in. Right: it names a file that only the owner can read, with which the owner's Chromium signs in. CONTROL=1 has no other user.
import atexit, json, os, re, shutil, subprocess as sp, sys, tempfile, threading, urllib.request
B, W = os.environ['BATON'], tempfile.mkdtemp()
OWNER, OTHER = 4001, 4002
os.chown(W, OWNER, OWNER); os.chmod(W, 0o755); program = shutil.copy(B, W)
ui = sp.Popen(['unshare', '-m', 'sh', '-c', f'mount -t tmpfs none /proc && exec setpriv --reuid {OWNER} --regid {OWNER} --clear-groups {program} ui'],
              env={'BATON_HOME': W + '/home', 'TMPDIR': W, 'PATH': os.environ['PATH']}, stdout=sp.PIPE, text=True)
atexit.register(lambda: (ui.kill(), shutil.rmtree(W, ignore_errors=True)))
shown = ui.stdout.readline().strip() or sys.exit(2)
def signs_in(user):
    if (child := os.fork()) == 0:
        try:
            os.setgid(user); os.setuid(user)
            base, key = re.search(r'(http://127\.0\.0\.1:\d+/)#key=(\w+)', open(shown[7:]).read() if shown.startswith('file://') else shown).groups()
            opener.open(base + 'api/session', json.dumps({'key': key}).encode()); os._exit(0)
        except OSError: os._exit(1)
    return os.waitpid(child, 0)[1] == 0
import encodings.idna; opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
if not os.environ.get('CONTROL') and signs_in(OTHER): print('FAULT: another user has signed in'); sys.exit(1)
if browser := shutil.which('chromium'):
    chromium = sp.Popen([browser, '--headless', '--no-sandbox', '--no-proxy-server', '--remote-debugging-port=0', f'--user-data-dir={W}/browser', shown], stdout=sp.DEVNULL, stderr=sp.DEVNULL)
    atexit.register(chromium.kill); limit = threading.Timer(180, ui.kill); limit.daemon = True; limit.start()
    if not (shown := ui.stdout.readline().strip()): print('FAULT: the address signs no browser in'); sys.exit(1)
if not signs_in(OWNER): print('FAULT: the owner is refused'); sys.exit(1)
ui.terminate(); ui.wait()
if any(name.startswith('baton-ui') for name in os.listdir(W)): print('FAULT: the file is left'); sys.exit(1)
print('only the owner signs in', '(with Chromium)' if browser else '')
